# A rollback to the middle of a restore was served

Found by independent testing of 25e7191.

**Symptom.** The coordinators returned to a snapshot from before the volumes had moved to the restored cluster. All later keys were absent,
and `status` was healthy.

**Cause.** A restore dismisses every volume, and the mark of a dismissed volume was ignored.

**Fix.** From cluster version 2, the dismissal by a restore covers no mark of the new cluster. A volume that `volume dismiss` has
dismissed still gives no evidence until it has joined again.

Independent testing of that fix found that the old metadata was still served until the first heartbeats. The check of the marks skipped
volumes that await their move, and no witnesses delay the start of a restored cluster. It now waits for one volume, unless all are lost.

**Tests.** `TestRollbackToBeforeTheVolumesMovedIsDetected` and `TestRollbackToBeforeTheMoveIsNotServedWhileVolumesAreDown`.

**Model.** `dismissal.during_restore` in `spec/`, without the wait for one volume.

**Cost.** A restored cluster refuses requests until its first volume has moved.
