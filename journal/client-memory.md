# Buffer memory of uploads and downloads

## Problem

A chunk is buffered whole before it is staged. Thousands of slow uploads need more memory than any budget, and must not
starve fast ones. A 2 GB transfer may add 128 MiB.

## Slow uploads

| Option | Result, by reasoning |
|---|---|
| Reserve the declared size first | 128 idle connections hold 1 GiB |
| Grow as bytes arrive, and wait when the budget is full | Deadlock: every upload holds part of a chunk |
| Grow as bytes arrive, and end the chunk when it may not grow (chosen) | An upload waits only below a minimum size |

When half of the budget is used, a chunk that has been filling for 500 ms keeps only an equal share. The cost is that a
slow photo may be stored as several chunks. The minimum was first a fixed 64 KiB, with which a slow 2 GB put could exceed
the 16,384 chunks of a part. It now grows with the body.

## Chunk size of a large put

Growth of peak resident memory, and rate, for a 2 GB put to a local cluster on a shared disk; alternate runs.

| Chunk size x chunks in flight | Added MiB | MB/s |
|---|---|---|
| 8 MiB x 4 | 88, 134, 167 | 278, 410, 351 |
| 8 MiB x 2 | 94, 93, 95 | 387, 317, 371 |
| 4 MiB x 4 (chosen) | 73, 85, 81 | 383, 395, 447 |

The guess that 5 buffers of 8 MiB would cost about 80 MiB was wrong. The likely causes are idle pooled buffers and the
garbage collector's headroom. The rates differ by less than their noise.

## Downloads

A large object is read in 1 MiB segments, and its read-ahead doubles, up to 16, only while the consumer waits for data.
Three downloads of 2 GB on loopback, just after the put, ran at 4.5, 4.1 and 4.1 GB/s and added 61 MiB in total.
