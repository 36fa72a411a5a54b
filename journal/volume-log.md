# The volume's log: format, position and reclamation

## Problem

A volume writes each payload once, reads it with one disk read, returns dead bytes within 2 minutes, and must notice
when its disk is an old copy (R12). Options marked "reasoned" were rejected on paper and never built.

## Record format

A record is its payload followed by a footer. A batch starts and ends at a page boundary, so no synced page is written
again. Payloads over 64 KiB start at a page and go to `pwritev` from their network buffer; smaller ones are packed.

| option | result |
|---|---|
| header before the payload (reasoned) | the payload is unaligned, or the header is padded to a page: 1% more space at 400 KB |
| walking records by length (reasoned) | stops at the first hole or damaged record |
| footer with a secret marker and a checksum bound to its offset | chosen: one scanner serves replay, rebuild and `Dump` |

Volumes wrote 3.04 to 3.07 bytes per payload byte over 3 replicas with 400 KB puts, and 3.19 to 3.28 in the 4 KB mix
(3 runs each). The price of the footer is that a rebuild reads every byte of every segment.

Publishing and deleting write no record. They change the index, and a replica that a crash or a rebuild brings back
is staged, so `Resolve` settles it again. Compaction therefore has no tombstones to carry.

## Log position

| option | result |
|---|---|
| byte offset (reasoned) | compaction before registration advances it and can hide a rollback |
| separate logs for small and large records (reasoned) | two logs that sync independently have incomparable states, and no single number orders them |
| a sequence number that only staged records take | chosen |

The position is the end of the unbroken run of sequence numbers, and is saved with the epoch in the index checkpoint.
Were the epoch in a file of its own, losing the rest of the directory would leave a current epoch over an empty store.

A record takes its number when its footer is written, so an 8 MiB chunk can be written in 2 MiB slices while small
records overtake it. Beside 8 queued chunks of 8 MiB, a 4 KB stage took 4.6 ms on average and 9.5 ms at p99 (one run on
a loaded machine). Waiting for those 64 MiB at the 1 GB/s of that run would take 67 ms.

Each footer names the last sequence that was synced before it. A gap below that is damage and requests an audit. A gap
in the last batch cannot be told from a torn write, but it lowers the position, and R12 then decides.

## Reclamation

Small records share pages. Reference counts per page would need memory for 3 billion pages, or a sparse structure that
can drift. Instead a pass scans the index (0.07 to 0.16 s at 30 million replicas, every 10 s while there is garbage) and
punches only pages that no entry covers. The order is scan, checkpoint, punch: a checkpoint before the scan would let
the scan see removals that are not durable. A segment is compacted when a quarter of its occupied pages is unused.

Freeing space needs space, for the checkpoint and for the copies. A reserve file provides it when another process has
used up the headroom. On a 64 MB ext4 file system with no free block, after every second replica of 1,500 bytes was
deleted so that no page was free, the store compacted its way to 9 MB of free space in 16 s and took writes again.

## What failed

- Releasing preallocated space was not synced. After a simulated power loss the space was allocated again, the disk was
  fuller than the reserve could offset, and a delete failed. The first guess at the cause was that the periodic refresh
  took the reserve back before the retry. That race was possible too, and is closed by a lock, but was not the cause.
- A volume with another cluster's directory never stopped. The fake coordinator of the tests answered its heartbeats,
  while the real one refuses them, so it never reached the registration that reports the error.
