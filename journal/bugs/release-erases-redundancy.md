# `retained release` erased replicas before repair had replaced them

Found by independent testing of 25e7191. Two volumes were drained after the backup. After the restore, the release erased the moved
copies, and the loss of one disk then lost 200 of 200 photos.

**Cause.** The metadata named the freed originals, and the release was content with one readable replica of each chunk.

**Fix.** The release is refused while a key has both a retained replica and a chunk with fewer than 3 intact ones. `--force` does not
override that, because every recovery with a dead disk passes it. Keys without a retained replica do not count, so a cluster that
cannot repair them can still end its retention.

**Test.** `TestReleaseKeepsMovedReplicasUntilRepairHasReplacedThem`.

**Cost.** The release waits for repair, which needs 3 volumes with free space. It keeps the names of under-replicated keys in memory.
