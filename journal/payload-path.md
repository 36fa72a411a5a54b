# CPU and disk reads on the payload path

## Problem

The 400 KB mix took 2.5 times its estimated floor of CPU. A profile showed page faults at 11% of the gateways' time, and
the runtime's monitor thread and futex calls at 9% of all servers'. In a closed loop the disk was saturated, and a quarter
of its traffic was reads of photos that direct I/O had just written.

## Changes

Closed loop through S3 for 3 s with 2,000 initial keys, a fresh cluster for each run, variants alternated on an idle
32-core machine. Each row includes those above it.

| change | ops/s | ops per server core-second | gateway cache misses, % |
|---|---|---|---|
| none | 8,710; 10,920; 10,904 | 608; 647; 627 | 28; 30; 31 |
| socket calls that do not notify the scheduler (`internal/tcp`) | 9,446; 10,964; 10,674 | 615; 673; 664 | 28; 29; 30 |
| huge pages for all payload buffers | 10,658; 12,739; 11,377 | 648; 701; 674 | 29; 32; 30 |
| a gateway cache of 8 GiB instead of 2; the default is now 1/16 of the memory | 11,174; 12,534; 11,830 | 659; 711; 701 | 26; 26; 26 |

On a second machine, whose host was busier:

| volume | ops/s | ops per server core-second | disk reads, MB/s |
|---|---|---|---|
| no write cache | 9,523; 9,613; 10,096 | 645; 635; 657 | 516; 515; 521 |
| keeps the buffers of new photos, up to 256 MiB and 10 s | 12,000; 10,762; 11,141 | 695; 695; 699 | 123; 107; 122 |

Readers prefer one replica, so the writer asks only that volume to keep its buffer. Buffered writes would cache all three
and copy each ([direct-io.md](direct-io.md)).

On a third machine, with the larger batch second in each pair:

| large records per batch | ops/s | ops per server core-second | put p99, ms | get p99, ms |
|---|---|---|---|---|
| 2 MiB | 14,190; 11,804; 10,645 | 742; 707; 689 | 185; 283; 352 | 11; 10; 9 |
| 6 MiB | 15,740; 14,185; 12,921 | 793; 769; 763 | 156; 187; 204 | 19; 16; 17 |

Longer writes delay reads and small records, so a batch takes 6 MiB only while several photos wait. The table is for a
fixed 6 MiB.

## Not kept

Compare these with the fourth row of the first table. One more run of that row, under a profiler, gave 757, so all are
within the noise.

| change | ops per server core-second |
|---|---|
| `SO_RCVLOWAT` while a large payload arrives, for fewer wake-ups | 708; 681; 742 |
| no `TCP_NOTSENT_LOWAT` on HTTP connections | 711; 739; 704 |
| Reno instead of the machine's BBR, which paces with timers | 731; 722; 703 |

Reno did raise uniform gets without a gateway cache from 12,557/s to 14,035/s, in one run each. Congestion control is the
operator's choice and would help other stores equally, so nodes do not override it. The first two changes gained almost
nothing on those gets (12,390/s without them).

## Eviction policy

A simulation of one of three gateways under the benchmark's key distribution, one run each, as percent of gets missed:

| operations | cache | W-TinyLFU (otter, kept) | LRU | CLOCK, 2 bits |
|---|---|---|---|---|
| 55,000 | 1.5 GiB; 8 GiB | 35; 24 | 30; 24 | 30; 24 |
| 300,000 | 1.5 GiB; 8 GiB | 51; 25 | 45; 24 | 44; 23 |
| 3,000,000 | 1.5 GiB; 8 GiB | 56; 49 | 59; 45 | 58; 45 |

No policy wins everywhere, and size matters more. The last 24% are first reads at a gateway that did not write the photo.

## What remains

An open loop at 13,000 ops/s needs 1.9 GB/s of writes. The second machine wrote 1.76 to 1.90 GB/s, so the put p99 was
138, 639 and 602 ms, and 303 requests of the third run failed; their errors were not recorded. The get p99 stayed at 14 to 17 ms.

Before the write cache, about 1,350 µs of server CPU per operation divided as follows: socket calls of gateways and volumes
33% (two fifths of it the kernel's copies), coordinators 14%, AES-GCM 12%, MD5 6%, copies in user space 6%, CRC32C 3%.
An uncached get takes 1,650 µs, of which copies in the kernel are 19%, AES-GCM 17% and copies in user space 8%.
`crypto/tls` makes one copy on each side, and batching its records into large system calls takes another. Kernel TLS would
remove them, but this kernel lacks it and `crypto/tls` does not use it.

One run of `scripts/measure-uncached-gets` gave 11,710 gets/s with a warm page cache, and 4,351 with a cold one: about 77% of
the 2,247 MB/s at which `dd` read the same files.

## Small calls

A pending call no longer allocates, the table of pending calls is sharded, most writes skip the deadline's timer, and
calls reuse the channel and ticker on which they wait. Together with `internal/tcp`, that took `BenchmarkCallAny` in
`internal/routing` (8 cores, 2,048 callers) from 3,089, 2,907 and 2,620 ns per call to 1,750, 1,766 and 1,489, and from 11
allocations to 4. The changes were not measured separately.
