# Removing volumes ends the deletion grace

Found by independent testing of dc80f07. A video was overwritten during its download, and its 3 volumes were drained and
removed. The download failed seconds into a grace of 10 minutes.

**Cause.** A drain does not move queued replicas, and a removal drops the volume's deletion queues.

**Open.** No fix was attempted. The removal would have to wait until the queues are empty. A drain queues every replica
that it moves, so each removal would take the whole grace, and the tests of removals expect it at once.

**Tests.** `TestRemovalOfVolumesKeepsDeletionGrace` is expected to fail.
