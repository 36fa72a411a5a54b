# Why cells

## Problem

One Raft group orders every write and stores every key. More machines add no puts, each lost disk costs a scan of all keys, and one election
stops everyone. The target is 30 billion objects on 3,000 volumes behind 200 gateways.

## Options

- **A:** several Raft groups share all volumes, as in the [first sketch](sharding.md).
- **B:** *cells*, which are complete clusters that divide the keys.
- **C:** each group has a logical volume on every disk, and a split clones directories.

| Subject | A | B | C |
|---|---|---|---|
| Rules rewritten | R6, R7, R12, R17, R20, R26 | none | R7, R11, R12, R17, R26 |
| Safety packages changed | `volume`, `chunkstore`, `consensus`, recovery | recovery, and one flag in `volume` | as A |
| Growth copies | no bytes | 1.1 PB | none, or as B to separate the disks |
| Versions, uploads, outcomes | inherited | imported | inherited |
| Heartbeats/s; their connections | 288,000; 240,000 | 18,000; 15,000 | as A, if groups share all disks |
| Syncs per disk | 16 mark files | as today | 16 logs and mark files |
| Repair, drain, fsck | 16 leaders share each disk's rate, and a lost disk causes 16 scans | one cell | as A |
| Backup and restore | per group, and involves every volume | per cell, with its volumes | per group, with its directories |
| One group's outage | 1/16 of the keys, or all if it is the root | 1/16 of the keys, listings and changes of settings | as A |
| Upgrade | new volume formats | new metadata rows | new directory layout |

The figures are extrapolated for 16 groups. Only B was prototyped and built. All three extend R5, R8 and R18, and need the same work on settings, listings,
copies, lifecycle and feeds.

**A fails on the volume.** Its epoch, log position, mark, witness register and retention are single values, and its index is ordered by a transaction ID without
free bits. That state appeared in 27 of 38 files of `volume`, 21 of 42 of `chunkstore` and 51 of 91 of `consensus`. A group that is restored from before a split would
also claim the replicas of the group that split off.

**C needs reflinks,** which XFS has and ext4 lacks. Hard links fail, because punching a hole changes both names. R12 refuses clones, and a restore fences the cluster
that it replaces (R17).

A fixed number of groups still needs a migration, and `mirror` loses dates and versions.

## Decision

B. Each replica still belongs to one Raft log, so no rule about bytes changes. Each of 16 cells has 190 volumes, 1.9 billion keys, 6,250 puts/s and 45,000 gets/s.
A coordinator then stores 240 GB and rebuilds in 23 minutes, again by extrapolation.

The costs are the copy, free space and repair bandwidth that are not pooled, and listings that need every cell. Growing to 16 equal cells copies 2.8 billion keys, which
takes 13 days at 1 GB/s.

| Choice | Rejected | Reason |
|---|---|---|
| 4,096 hash slots | ranges of keys | Keys that start with a date would all go to one owner. |
| The hash covers the bucket name and the key | a configurable depth of prefixes, which would let a listing ask one cell | The slot would depend on a setting that a stale client or a deleted bucket lacks. |
| The operator picks the slots | automatic rebalancing, `cell drain` | `cell move` does their work. |
| No slot table until a second cell exists | a table from the raise | A sole cell then hashes no key, stores the same rows as before, and pays two atomic loads per lookup. |
| Slots move as a whole | moving key by key | A key's versions, uploads and outcomes must change owner together. |
