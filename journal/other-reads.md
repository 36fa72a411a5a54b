# Videos, ranges, listings and the other reads

**Problem.** Only whole photos over HTTP had been tuned. One run of each other read, with one gateway and 6 volumes on 5 cores of a busy machine, showed the gaps. A photo cost about 660 µs
of server CPU time there, and 4 KB 140.

| read | cost | verdict |
|---|---|---|
| HTTPS, 4 KB; photo | 150; 829 µs | The difference is one more pass of the cipher. |
| Go client, 4 KB; photo | 45; 165 µs, and 70; 326 in the client | No gap. |
| Object of 4 MB | 4.7 ms | 470 µs per 400 KB. |
| **Video of 64 MB** | 114 ms, of which volumes 48 | The volumes take 3.6 times as long per byte as for 4 MB. |
| **Range of 4 KB; 100 KB; 1 MB** | 486; 677; 2,614 µs | Volumes take over 40%. The lookup of a multipart object takes a worker and 65 µs. |
| **S3 listing of 1,000 keys; of 10** | 8.9; 0.9 ms | The gateway takes 5.4 ms of the former. |
| S3 copy of 4 KB; of a photo; of 1 GB | 14 ms; 19 ms; 7.3 s elapsed | A copy is a get and a put. A put of 1 GB took 6.7 s. |
| `zalstore get`, 4 KB; 1 GB to a pipe | 42 ms; 0.5 to 0.9 s elapsed | Starting the program takes 23 ms. |
| `zalstore get`, 500 MB to a file | 1.2 to 1.9 s elapsed | `dd` with a sync took 0.4 to 1.3 s. The difference is [kernel time in the writes](#downloads-to-a-file). |
| `zalstore ls`, 30,000 keys | 0.2 s elapsed | No gap. |

## Segments of videos

[Direct reads](direct-reads.md) had left every range to the page cache. Even when that held the bytes, copying 1 MB took 550 µs, and the blocking calls 140 more in the runtime's monitor
thread. A whole aligned MiB, which is what a download requests, now takes a photo's path: a direct read, and then the read cache. Other ranges use such an entry if there is one.

| ms per video of 64 MB | volumes | all servers |
|---|---|---|
| from the page cache, before | 47; 40; 45; 45 | 108; 90; 106; 105 |
| from the read cache, including its filling | 21; 14 | 85; 72 |
| from the disk | 29; 32 | 97; 101 |

**Cost.** A video that fitted the page cache but not the read cache is now read from the disk. Ranges at arbitrary offsets stay in the page cache, because rounding them to segments would
double the bytes of a miss.

## Short ranges

A range that the page cache holds is now read with the [calls that cannot wait](inline-reads.md), and one of up to 128 KiB without a worker. The volumes' time fell from 195; 199 to 168; 171 µs
for 4 KB, and from 1,284; 1,324 to 1,074; 1,202 for 1 MB. A range of 4 KB still reads, sends and decrypts a whole block of 64 KiB.

## Downloads to a file

Seven later rounds alternated these commands for 500 MiB, on 4 cores of a busy virtual machine.

| | elapsed s, median (range) | kernel s, range |
|---|---|---|
| `zalstore get` to `/dev/null` | 0.17 (0.16 to 0.28) | 0.09 to 0.15 |
| `dd` from memory to a file, with a sync | 0.50 (0.34 to 0.96) | 0.29 to 0.88 |
| `zalstore get` to a file, before | 0.48 (0.32 to 0.93) | 0.35 to 0.95 |
| with writeback every 8 MiB | 0.34 (0.28 to 0.44) | 0.33 to 0.52 |

**Wrong guess: that the command's writes were slower than those of `dd`.** The kernel's time varies threefold for both, probably with the share of the page cache that the virtual
machine touches for the first time. The real gap was that the disk idled until the final sync. On Linux, the command now starts the writeback during the download.

## Listings

The entries of a page are appended directly, instead of through the reflection of `encoding/xml`, with the same function for escaping. Both builds gave equal bytes for the three kinds of listing.

| 300 pages of 1,000 keys, one at a time | gateway, s | elapsed, s |
|---|---|---|
| before | 2.05; 1.51; 1.46 | 2.98; 2.36; 2.35 |
| after | 0.49; 0.52; 0.50 | 1.15; 1.16; 1.21 |
