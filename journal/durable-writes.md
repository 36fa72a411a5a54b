# One request that writes and syncs

## Problem

At the production peak nearly every replica and every mark has a sync of its own. Each took two requests, a write and an `fdatasync`, and
so two wake-ups of the volume. A small batch or a mark also went through the page cache, whose writeback cost a kernel worker about 100 µs.

## Options

| option | verdict |
|---|---|
| `RWF_DSYNC` on the AIO request | Prototyped. An implementation of AIO that ignores the request's flags would silently skip the sync. |
| `O_DSYNC` on every segment's direct descriptor | Each piece of a large record would have a sync. Reasoned only. |
| **A third descriptor with `O_DSYNC`, for the active segment and the mark** | Chosen. |
| Every small batch direct | Prototyped. The first read of every small object would reach the disk. |
| **A small batch is direct unless it has the replica that readers prefer** | Chosen. With one record per batch, that is two of three. |
| Overwriting recycled segments, which spares the sync its writes of the extent tree and the inode | Not built. Deleted bytes must be erased, and zeroing a segment doubles the bytes written. |

Such a request syncs only its own range. A batch therefore keeps the separate sync after unsynced pieces of a large record, and after holes.
`disktest` models that, so the tests that crash at every mutation cover it.

[The earlier objection](asynchronous-syncs.md) was that `ENOSPC` does not say whether the write or the sync failed. Repeating the write is
unsafe: after a failed write of the extent tree, the second sync would find nothing dirty. Any error therefore stops the volume, as a failed sync does,
and a volume with under 1 GiB free keeps the two requests. The range is allocated beforehand in either case.

## Gain

[By itself](group-commit.md#measurements), in three alternated runs on an idle machine:

| µs per put | | two requests | one request |
|---|---|---|---|
| 300 photos/s on 6 volumes | volumes | 2,873; 2,801; 2,806 | 2,659; 2,545; 2,571 |
| | kernel workers | 880; 791; 767 | 549; 493; 554 |
| | machine | 10,152; 9,193; 8,899 | 8,736; 8,481; 8,529 |
| 7,000 puts/s of 4 KB on 30 volumes | volumes | 871; 883; 865 | 878; 868; 886 |
| | kernel workers | 390; 391; 391 | 253; 242; 257 |
| | machine | 2,085; 2,181; 2,098 | 1,987; 1,962; 1,985 |

Most of the gain is in the kernel's workers, whose time is from `schedstat`. In single runs of the prototype at 2,500 small puts per second, they took 706 µs, 636 with
only the marks direct, and 272 with every batch direct. The file system was ext4 without a journal; one with a journal was not measured.

The mark keeps its own request. [Sharing a batch of replicas](second-sync.md) would need the mark in the segment's format, and the leader's group commit has cut the marks
to 0.58 per put.
