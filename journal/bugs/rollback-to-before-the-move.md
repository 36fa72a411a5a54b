# A rollback to the middle of a restore was served

Found by independent testing of 25e7191.

**Symptom.** The coordinators returned to a snapshot from before the volumes had moved to the restored cluster. All later keys were absent,
and `status` was healthy.

**Cause.** A restore dismisses every volume, and the mark of a dismissed volume was ignored.

**Fix.** From cluster version 2, the dismissal by a restore covers no mark of the new cluster. A volume that `volume dismiss` has
dismissed still gives no evidence until it has joined again.

Independent testing of that fix found that the old metadata was still served until the first heartbeats. The check of the marks skipped
volumes that await their move, and no witnesses delay the start of a restored cluster. It now waits for one volume, at first [unless all were lost](early-backup-serves-without-volumes.md).

Independent testing of 99d174c found that a volume with an empty disk ended that wait. A coordinator now counts only the volumes that its
store listed at its start.

**What stays open.** A coordinator that starts empty has no such list, and one that restarts lists the new disk. Nothing durable says whether
a volume came from the backup. Inferring that from the order of the IDs would stop a restored cluster whose first volume is dead, until
it counts as lost. `TestNewDiskDoesNotRuleOutRollbackToEmptyFollowers` is the expected failure.

**Tests.** `TestRollbackToBeforeTheVolumesMovedIsDetected`, `TestRollbackToBeforeTheMoveIsNotServedWhileVolumesAreDown` and
`TestNewDiskDoesNotRuleOutRollbackToBeforeTheMove`.

**Model.** `dismissal.during_restore` in `spec/`, without the wait for one volume.

**Cost.** A restored cluster refuses requests until its first volume has moved.
