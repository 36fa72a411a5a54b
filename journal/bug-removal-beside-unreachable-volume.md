# Removals beside an unreachable volume can end a download

Found by independent testing of fe2d984. The download failed 50 s into a grace of 600 s.

**Cause.** The wait for the grace counts a volume that sends heartbeats behind a firewall as serving.

**Open.** No fix was attempted.

**Test.** `TestRemovalBesideUnreachableVolumeWaitsForDeletionGrace` is expected to fail.
