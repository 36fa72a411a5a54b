# A volume that missed the replacement of all coordinators stayed down

Found by independent testing of 6dda650. A paused volume later sent its heartbeats only to the removed addresses.
So did all volumes after a sole voter was replaced right after its restart, because the command's check took them for down.

**Cause.** It learned coordinators only from its configuration and from replies to heartbeats. The leader sent the membership only
to live volumes.

**Fix.** The leader sends the membership every 5 s to each volume that is down and may not know the voters. A registered volume that has
heard no leader for 2 s also sends heartbeats to the recorded voters. Independent testing of 4b00f39 found that this missed a volume that
had restarted during its partition. A process that has not registered now uses the voters too, once a leader has sent them to it. The stored
ones alone are not used, because the operator may have replaced that cluster by a restored one.

**Tests.** `TestVolumeFindsCoordinatorsThatReplacedAllOthersDuringItsPartition` and
`TestVolumeFindsNewCoordinatorsAfterARestartDuringItsPartition`.

**Cost.** That call.
