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
