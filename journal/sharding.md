# Sharding the metadata

One Raft group reached 60,000 puts/s on coordinators with 8 cores ([runs](runs/separate-machines.md#saturation)), which is
2.4 times the peak, so the metadata is not sharded. This is the design for the day on which that no longer suffices.
[Cells](why-cells.md) were built instead.

A commit changes its owner row, its key's lock queue and its request outcome, which all belong to one key. It also changes rows
that many keys share: its volumes' counters, its bucket's usage and its bucket's change feed. The first version of this design overlooked
those. Keys divide among Raft groups without transactions across groups only if each group keeps its own counters and feed, and readers
combine them. The steps below do not cover that.

1. A root group keeps buckets, access keys, volume registrations and a versioned map from key hash ranges to groups.
   Uploads go to their key's group. A group refuses keys that it does not own, so clients may cache the map.
2. Transaction IDs gain a group number. A volume sends `Resolve` to the group that owns the record's key, and needs an
   audit if its log position is behind that of any group.
3. A list merges one page from each group. Deleting a bucket first closes it in every group.
4. A split starts the new group from a checkpoint and the log. One command then stops writes to the moved range and
   hands over its watermark, which keeps "dead" final (R6).

Ranges of hashes are preferable to ranges of keys, because keys that start with a date would all go to one group.
