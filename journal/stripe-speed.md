# The speed and space of stripes

The [first runs](stripe-conversion.md#on-an-idle-machine) converted 1,002 photos per second with a get p99 of 34 ms, against goals of 2,000 and 25 ms, and seemed to return no space.
All figures here are from `BenchmarkStripes` or the same layout: 12 volumes on **one disk,** and photos of 400 KB.

## The space had not been measured

The benchmark stopped after 4 s without a change, but a volume punches holes every 10 s. It now waits for 13 s.
These runs are of cd140799 on 32 cores, with 2,000 photos and no puts:

| | 8+3 on 12 domains | 5+4 on 3 domains |
|---|---|---|
| Allocated space factor, from 3.027 | 1.423 in all 3 runs | 1.856 in all 3 runs |
| Seconds from the last conversion until the space is back, with a grace of 1 s | 22.7; 24.4; 24.4 | 24.5; 24.3; 23.6 |
| Conversions per second | 570; 997; 974 | 931; 872; 769 |
| Get p99 meanwhile, ms | 79; 28; 29 | 31; 30; 37 |
| CPU time per get of replicas, µs | 950; 889; 822 | 869; 882; 869 |
| The same of stripes | 2,336; 2,478; 2,613 | 2,538; 2,476; 2,655 |

On separate processes, the AWS CLI set a rule for 500 photos and a video of 40 MB in 3 domains, beside 500 requests/s without an error. The allocation fell from 728 to 446 MB, and
content, ETags and dates were unchanged. A range of 1,000 bytes read one volume, and ranges of 200 KB and 1 MiB that crossed a shard's end read two.

## Roofline

A conversion to 8+3 must read 400 KB, write 570 KB with padding, and read that again for the verification: 1.54 MB. The disk wrote 1.7 to 2.8 GB/s sequentially with `dd`, and read 0.6 to 0.8 GB/s
in requests of 64 KiB, one at a time. If reads cost as much as writes, **it allows 1,100 to 1,800 conversions per second,** with no client at all. So one such disk does not allow 2,000.
Twelve disks would each need 260 MB/s for that. The default `repair-rate` limits 12 volumes to 370 per second, and the leader's limit on copies allows 5,800.

## The source encodes the fragments

Each destination used to read its blocks, or the whole chunk for parity. The source therefore sent 2.1 MB, read the replica from disk twice on average, and filled its read cache with cold objects.
Now it reads the replica once, past that cache, keeps it for at most a second, and sends each destination its fragment. The destination can no longer check what it stages, but only the verification ever decided that.

| Per conversion, on 4 cores of a busy machine | Before | After; with the profiler |
|---|---|---|
| CPU time of all nodes, ms | 10.4 | 5.3; 7.3 |
| Disk reads, KB | 1,441 | 1,101; 1,082 |
| Bytes that count against the `repair-rate`, computed | 2.15 MB | 1.1 MB |

## A smaller window on fewer volumes

64 MiB of chunks were converted at once, whatever the cluster's size. On 12 volumes, each takes part in all of them, so clients' requests waited behind 167 conversions.

These runs had 5,000 photos, 2,000 gets/s and 100 puts/s on 32 cores. **The host was overloaded:** its cores were withheld for 21 to 399 s in a round, and three runs were cut off.
They rank the latencies, and say little about the rates.

| Encoder, window | Conversions per second | Get p99, ms | Put p99, ms |
|---|---|---|---|
| Destination, 64 MiB | 351; 422 | 84; 119 | 631; 954 |
| Source, 64 MiB | 512; 434; 719 | 81; 58; 57 | 518; 420; 365 |
| Source, 64 MiB * | 945; 561; 1,018 | 39; 86; 29 | 179; 578; 183 |
| Source, 32 MiB * | 630; 920; 502 | 51; 39; 55 | 428; 141; 391 |
| Source, 16 MiB * | 474; 575; 613 | 32; 26; 27 | 225; 169; 118 |
| Source, 8 MiB * | 639 | 11 | 63 |

\* A conversion counted as 4 copies in the leader's limit, instead of 11. That was not kept: the limit starts at 1,450 conversions per second, which no run reached, and rises by itself.

The window is now 8 MiB for up to 12 volumes, and grows with their number to 64 MiB at 96. The volumes' pacer did not help here, because it divides a rate that was set far above the disk's.

On an idle host, with 2,000 photos and the same load, that change alone gave:

| | 64 MiB, 186c3d65 | 8 MiB, 2e37adef | Goal |
|---|---|---|---|
| Conversions per second | 1,087; 1,246; 1,052 | 683; 646; 667 | 2,000 |
| Get p99, ms | 92; 29; 38 | 10.5; 15.1; 9.7 | 25 |
| Put p99, ms | 199; 142; 167 | 39; 48; 48 | 100 |
| Allocated space factor, after the puts' keys were deleted | | 1.435; 1.434; 1.435 | 1.6 |
| CPU time per get of replicas, µs | 730; 681; 709 | 812; 702; 754 | |
| The same of stripes | | 1,974; 1,861; 1,785 | |
| The same with 3 volumes killed | | 1,968; 1,685; 1,727 | |
| Reconstructions per second | | 4,346; 3,089; 4,520 | |

**It meets both limits on latency, and costs 39% of the rate.** The overloaded runs had suggested that it cost little, which was wrong. The large window nearly reaches the roofline, but breaks both limits in every run.
The goal of 2,000 is missed with either. There is room for a window between the two, or for one that follows the volumes' pacer; neither was run on an idle host.

## A get

Nothing was changed for stripes. The ratio to a replicated get is 2.4 to 2.7 in the last runs. At 600 gets/s on a busy machine, a get of a stripe took 0.9 to 1.2 ms on the volumes against 0.3, and 1.1 to 1.2 ms on the gateway against 0.8. The profile is flat:
each of the 8 calls wakes an idle process, and takes its own system calls. Decoding and checksums take under 4% of all CPU time.

| Option | Estimate from the profile | Why not |
|---|---|---|
| Fragments outside TLS, as large replicas travel | 12% | A fragment ends with the chunk's seal, whose salt has so far stayed inside TLS. Sending only the shard needs a second read on the volume, which would take much of the gain. |
| No checksum of a fragment whose chunk has tags | 1% | A failure would no longer name the fragment. |
| Waking the reader once, instead of for each reply | under 3% | The time of each reply ranks its volume. |

Gets with 3 dead volumes measure cheaper, 2.0 against 2.5 ms. The order of the benchmark's phases is the likelier cause, because the first gets of fragments miss the page cache.
