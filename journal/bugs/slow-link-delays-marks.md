# A slow link from the leader to one volume delays puts

Found by independent testing of 073afa6. It is a cost of the [second sync](short-rollback-unnoticed.md), and is still open. With a round trip of 170 ms
from the coordinators to one of 6 volumes, half of the puts took up to 0.35 s longer. dc80f07 has no such call.

**Cause.** Only failed calls of `SyncMark` end the wait for a volume. Their duration does not reach placement.

**No fix was tried.** Not waiting for a slow volume would acknowledge puts without its mark, which that sync exists to prevent. Placement would have to avoid the volume.

**Test.** `TestPutsAvoidAVolumeWithASlowLinkToTheLeader` is expected to fail.
