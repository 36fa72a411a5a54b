# Buffered or direct I/O for segments

## Problem

In isolated tests of this disk, direct writes took less CPU and sustained more bandwidth than buffered ones, so direct I/O
was the expected winner. The record layout allows either without copying a large payload.

## Options

Commit db464a0 selects the mode at link time (`ioMode` in `internal/disk/direct.go`): all buffered, all direct, direct
writes with buffered reads, and both direct variants only for transfers of 128 KiB or more.

## Measurements on a loaded machine

`zalstore bench` in a closed loop for 3 s on a fresh cluster of 3 coordinators, 6 volumes and 3 gateways, in three rounds
with the order varied. **The load average was 28 to 118 on 32 cores**, so only the direction of the differences counts.
All data fits in the page cache. Each cell is operations per second, then the volumes' CPU in µs per operation.

| workload | buffered | direct | direct writes only |
|---|---|---|---|
| S3, 400 KB, 12% puts | 8,948, 7,399, 4,389; 606, 614, 564 | 3,038, 2,593, 3,180; 964, 1,063, 817 | 5,924, 3,749, 3,750; 752, 907, 645 |
| Go client, 4 KB, 12% puts | 99,796, 49,428, 89,410; 35, 41, 33 | 72,667, 47,936, 82,960; 55, 60, 50 | 74,366, 43,835, 58,168; 48, 56, 47 |
| S3, 400 KB, puts only | 959, 1,019, 1,531; 3,239, 2,780, 2,525 | 868, 834, 923; 2,487, 2,559, 2,454 | same as direct |
| S3, 400 KB, uniform gets, 16 MiB gateway cache | 5,496, 3,186, 8,104; 775, 728, 518 | 2,355, 2,847, 2,080; 992, 1,156, 1,005 | 7,732; 626 (one run) |

One request failed in the second direct run with puts only; its cause was not recorded. No answer was wrong. In one run
of the 400 KB mix, direct I/O for large transfers gave 4,560 operations per second, and for large writes only 6,987.

The chunk store alone, one run each: staging 400 KB took 294 µs of CPU buffered and 199 µs direct, and reading it with a
cold cache 496 µs and 333 µs, at 0.86 to 1.1 GB/s in all four cases.

Those numbers favoured buffered I/O, because photos are read soon after they are written. An idle machine reversed that.

## Measurements on an idle machine

| S3, 400 KB, closed loop, 3 rounds | 12% puts, ops/s | put p99, ms | ops per core-second | puts only, MB/s to disk |
|---|---|---|---|---|
| buffered | 4,752; 8,275; 9,926 | 383; 243; 206 | 284; 415; 468 | 1,904; 2,344; 2,337 |
| direct | 7,679; 8,588; 8,536 | 142; 144; 141 | 443; 491; 496 | 2,375; 2,607; 2,544 |
| direct for large writes only | 10,445; 10,987; 11,207 | 92; 94; 93 | 474; 507; 511 | 2,259; 2,366; 2,459 |

## Decision

Writes of 128 KiB or more are direct; small writes and all reads are buffered. A gateway cache of 2 GiB instead of 256 MiB
then raised 442 ops per core-second to 526, in one run each.

## A collapse that was the disk's

At 8,000 ops/s, writes fell from 1.15 GB/s to 0.38 GB/s after 9 s. `dd` from `/dev/zero` held 2 GB/s for 28 GB, so
fragmented buffers were suspected. Huge pages for the buffers did not help, nor did direct reads, and buffered I/O
collapsed at the same second. With random data `dd` also fell to 0.45 GB/s, after 26 GB. The virtual disk evidently absorbs a burst in
its host's cache. Whether direct writes also win on a disk that sustains its rate is not measured.
