# A volume that missed the replacement of all coordinators stayed down

Found by independent testing of 6dda650. A paused volume later sent its heartbeats only to the removed addresses.
So did all volumes after a sole voter was replaced right after its restart, because the command's check took them for down.

**Cause.** It learned coordinators only from its configuration and from replies to heartbeats. The leader sent the membership only
to live volumes.

**Fix.** The leader sends the membership every 5 s to each volume that is down and may not know the voters. A registered volume that has
heard no leader for 2 s also sends heartbeats to the recorded voters. One that has not registered does not, because it may be moving to a
restored cluster, so a restart still needs a current `cluster.json`.

**Test.** `TestVolumeFindsCoordinatorsThatReplacedAllOthersDuringItsPartition`.

**Cost.** That call.
