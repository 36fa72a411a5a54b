# A dismissal erased the replicas of volumes that were not ahead

Found by independent testing of dc80f07.

**Symptom.** The coordinators and the witnesses were reverted to a snapshot. Of the 3 other volumes, one had a corrupt `mark`
file. After `volume dismiss` it erased the only replicas of its later writes.

**Cause.** Only the dismissed volumes retained their replicas, but the dismissal restarted the erasures of all volumes. The
reverted volumes likewise ran their deletion queues.

**Fix.** A dismissal covers every volume that has not been removed, running or not. The leader logs `CheckMark` with a mark
that no state contains, and then `DismissMark`. Both exist at cluster version 1, so `Apply` and the volumes are unchanged. The
volumes that were ahead come last, so an interrupted command leaves the erasures stopped. A volume that returns later needs
no second dismissal.

**Tests.** `TestDismissalRetainsReplicasOfVolumeWithoutMark` and `TestDismissalRetainsQueuedDeletions`.

**Cost.** Every volume is audited, as after a restore, so writes are refused until the audits have ended. That also holds if
only one volume was ahead and the cluster was serving.
