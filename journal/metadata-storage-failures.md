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
