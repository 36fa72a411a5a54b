# Photos beside videos and background work

## Problem

Beside 4 videos of 50 MB/s the put p99 was 106 to 233 ms in 3 runs of 9, and beside deletes, scrubbing and repair it was
222 ms. It was unknown whether the disk or the store stalled. `scripts/with-disk-probe` now runs a plain synced writer
beside both measurements.

## Videos

The first guess was that photos queue behind the 4 MiB chunks of uploads, so those, repair copies and compaction got a
lane of their own in the volume's write queue. That did not remove the stalls, and its own gain was not measured. It stays
because it bounds a photo's wait behind a backlog of chunks.

With the lane, in two clusters with three 5 s runs each:

| run in its cluster | put p99, ms | plain writer's maximum, ms |
|---|---|---|
| first | 19; 25 | 7; 9 |
| second | 22; 23 | 8; 8 |
| third | 207; 223 | 68; 145 |

The disk stalled, but always in the third run, which contains the first reclamation pass after several videos were
overwritten. The file system is mounted with `discard`. Holes are therefore punched in slices of 2 MiB, each followed by a
pause of 7 times its duration, at most 10 ms. In three clusters with four runs each, the put p99 was then 20 to 25 ms in
all twelve, and the plain writer's maximum 7 to 11 ms.

## Deletes, compaction, scrubbing and repair

Compaction never ran in the measurement, for two reasons. A deleted photo frees whole pages, which leaves nothing to
compact, and the active segment had to be a minute old. The script now first fragments the segments with 2 KB objects,
waits for compaction to start, and fails if a kind of work did not run. An active segment with 32 MiB of live records
needs no age.

400 KB at 5,400 ops/s for 12 s, before punching was paced; no request failed:

| put p99, ms | get p99, ms | plain writer's p99, ms | compacted, MB | repair copies |
|---|---|---|---|---|
| 48; 33; 53 | 8; 7; 8 | 11; 8; 11 | 285; 334; 276 | 20,124; 21,328; 19,679 |

The run with 222 ms lasted 20 s and wrote about 16 GB, which may have exhausted the disk's burst
([direct-io.md](direct-io.md)). It was not repeated at that length, so these runs do not show that its cause is gone.
