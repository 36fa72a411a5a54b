# Storage failures under the metadata store

## Problem

A failed sync must stop the node with an error (R11), and a corrupt table must never read as "not found". By default Pebble
exits the process on corruption or a failed manifest write, and retries a failed flush without end.

## Decisions

- **One latch takes every error,** and the file system refuses all writes once it is set. Only making `Fatalf` return
  would let Pebble go on and delete tables that the failed manifest write may have named.
- **Read errors are sticky** and are checked where a reader is closed, so no command or query can forget one.
- **The store throttles its own writes.** Pebble's write stall cannot be interrupted, so `Apply` would hang on a failed disk.
- **A checkpoint is loaded before it is installed,** and an empty one is refused, because Pebble reads a damaged manifest
  as a torn one. That load does not read every block, so the tables are verified as well.

## Retries without a pause

Between a failure and `Close`, Pebble repeats the failed job at once. That wastes a core on a real node, and it stopped the
simulation's fake clock in one of about 15,000 seeds. The only pause was in the creation of a table. Pebble's source has three
loops that never get that far. Each now has a test, and all three hung before the fix.

| loop | why it creates no table | fix |
|---|---|---|
| a compaction of level 0 | the first block of an input is unreadable and not cached; Pebble backs off only in deeper levels | our own `CompactionScheduler`, which grants nothing after a failure |
| the flush of an empty memtable | only the manifest is written | a pause when it reads the disk usage, which is its only file operation |
| the first load of table statistics | it only reads | a pause in the next read of a table |

| rejected option | reason |
|---|---|
| `CompactionConcurrencyRange` of (0, 0) after a failure | Pebble divided by zero |
| (0, 1) | The hang recurred. The default scheduler reads a cached copy of the limit |
| sleep in `BackgroundError` | Flushes and compactions call it with the database's mutex held |
| delay every read after a failure | `Close` waits for scans, which read hundreds of blocks. There is one pause per error instead |

The scheduler also replaces a test-only one that small stores had used, so the simulation runs the production code. The
volumes use only Pebble's file system interface, and their index retries a checkpoint on a timer.
