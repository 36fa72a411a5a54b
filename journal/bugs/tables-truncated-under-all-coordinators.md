# Truncating metadata files under all coordinators loses metadata

Found by earlier reviews and checks ([review-of-the-coordinators.md](../review-of-the-coordinators.md)). **Open for tables,** and beyond the fault
bound.

**Cause.** Once the log is compacted, a table is the only copy of its rows on a coordinator. A truncation in place also empties every
open descriptor, so when it hits all coordinators, nothing but a backup has those rows.

**No fix exists for tables.** The rows would have to come from another place:

- The volumes know each replica's key, but not whether it is current. A put whose key was later deleted leaves the same replicas, during
  the deletion grace, as one whose key was not. A rebuild from them either loses keys or makes deleted ones reappear.
- Another copy on the coordinators is one more file that the same command truncates. Permissions do not stop root.
- The whole Raft log is such a copy. With a retention of 1 TiB the test below passes, because it truncates only tables. But a log that
  is never compacted fills any disk at 25,000 commits per second.

A copy outside the coordinators is a backup, and `retained recover` lists the writes that followed it.

**Fix for the `MANIFEST`.** `pinnedfs` keeps its content in memory, and writes it back if the file is too short, at each sync, every
second and at the exit. A write after a truncation restores the size and leaves a hole, so each write also reads the preceding
512 bytes back. A coordinator that is killed before its next check still loses its store.

**Tests.** `TestManifestsTruncatedUnderAllRunningCoordinatorsLoseNothing` and `TestTruncatedManifestIsRestored`.
`TestTablesTruncatedUnderAllRunningCoordinatorsLoseNothing` is expected to fail.

**Cost.** Memory for the manifests that the process has written and still has, each of up to about 128 MiB.
