# MD5 in the put path

The ETag costs 650 µs of a 400 KB put, a tenth of a gateway's CPU in the photo workload. One MD5 cannot be made parallel,
but AVX-512 can compute 16 at once. `BenchmarkMD5AtPutRate`, in 48ba6b3, compared `crypto/md5` with `minio/md5-simd` 1.1.2
on 5 cores of an EPYC with AVX-512, with Poisson arrivals and log-normal sizes of mean 400 KB.

| puts/s | hasher | CPU µs per photo | p99, ms |
|---|---|---|---|
| 500 | standard (kept) | 698; 688; 657 | 4.9; 5.4; 4.7 |
| 500 | multi-buffer | 1,269; 1,140; 1,066 | 15; 12; 11 |
| 2,000 | standard (kept) | 648; 637; 632 | 5.9; 6.1; 6.0 |
| 2,000 | multi-buffer | 683; 697; 694 | 36; 45; 28 |

At 500 puts/s, a gateway's share of the disk's limit, only 0.33 digests are in progress on average. Most lanes are empty,
and one lane is slower than scalar code. Filling 8 lanes would mean holding puts for about 16 ms, which was not tried.

## Other passes over the payload, which were left alone

- A body is read from the socket into the buffer that is staged and cached. Only its first 16 KiB are copied, so that a
  connection that sends nothing reserves no memory.
- All CRC32C passes together are under 2% of a gateway's profile, so merging one with the MD5 pass could save little.
- From 1 MiB on, MD5 overlaps with receiving. Staging cannot overlap with either: `Prepare` carries the digests, because a
  new leader may commit on the votes alone. Dividing a photo into chunks would allow it, but adds four sequential Raft
  commits to save at most the 13 ms that an 8 MB original takes to hash. That was reasoned, not measured.
