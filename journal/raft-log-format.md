# Raft log format

## Problem

Overwriting a recycled file syncs faster than filling a new one, but leaves old records after the end of the log.
Recovery must still tell a torn tail, which it drops, from damage, which it must report (R11).

## Options

These were compared by reading, not by measurement.

1. **Pebble's `record` package.** Its reader cannot seek, and a lagging member needs reads by index.
2. **One record per entry.** A crash can persist the pages of one sync in any order, so a valid record after an invalid
   one proves nothing.
3. **One record per sync.** Chosen. A valid record after an invalid one proves damage. A random salt per segment and a
   checksum seeded with the offset keep old content from passing as a record. Each segment header holds the length of
   the previous segment, which exposes damage at that segment's end.

Damage to the very last record cannot be told from a torn write. To the cluster that is an old disk, which R16 covers.

## Details

- The first write after a restart starts a new segment, so nothing is written over a torn record. Each restart
  therefore uses 16 MiB of the retained log.
- An index element per record would need about 200 MB for a log of 100-byte records. The index has one per 256 KiB.
- The commit index is written only with other records, except after a configuration change. Otherwise an idle cluster
  would restart with its first witness set still uncommitted, and need every coordinator.
