# Removals beside an unreachable volume can end a download

Found by independent testing of fe2d984. The download failed 50 s into a grace of 600 s.

**Cause.** The wait for the grace counts a volume that sends heartbeats behind a firewall as serving.

**Fix.** A removal probes the other serving volumes, if its own volume has deletions within the grace, and counts those that fail as
missing. The periodic probe would not do: its result is up to 30 s old, and a new leader has none.

**Test.** `TestRemovalBesideUnreachableVolumeWaitsForDeletionGrace`.

**Cost.** Up to 3 s per request, and one probe per volume and second while the removal waits.
