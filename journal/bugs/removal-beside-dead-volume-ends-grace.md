# Removals beside a dead volume ended the deletion grace

Found by independent testing of 25e7191. With one of its volumes dead, removing the other 2 ended a download after 11 s.

**Cause.** The [wait for the grace](removal-ends-deletion-grace.md) counted only removed volumes.

**Fix.** It also counts the volumes that do not serve reads.

**Test.** `TestRemovalBesideDeadVolumesKeepsDeletionGrace`.

**Cost.** More removals wait. As before, 2 removals can leave a deleted chunk with one replica, so the download depends on it.
