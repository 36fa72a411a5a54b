# Removing volumes ends the deletion grace

Found by independent testing of dc80f07. A video was overwritten during its download, and its 3 volumes were drained and
removed. The download failed seconds into a grace of 10 minutes.

**Cause.** A drain does not move queued replicas, and a removal drops the volume's deletion queues.

**Fix.** The leader refuses to remove a running volume until the grace of its last queued replica has ended, and the command
waits. A chunk has 3 volumes, so the first 2 removals in a cluster's life are exempt. Counting only recent removals was
rejected: their times are not logged, so an election would forget them.

**Tests.** `TestRemovalOfVolumesKeepsDeletionGrace`. `TestVersionsSurviveTheDrainOfAllTheirVolumes` now has a short grace.

**Cost.** A drain queues every replica that it moves, so a removal right after it takes the whole grace. The command of an
earlier release fails instead of waiting.
