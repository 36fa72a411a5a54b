# Upgraded coordinators refused a dismissal beside old volumes

**Found by** independent testing of f3132044. The coordinators are upgraded and the volumes run 33daf671. After a rollback, `status` advised `volume dismiss`,
which failed with `all 3 volumes are unreachable or fenced by a restore`. Coordinators of 33daf671 accept it.

**Cause.** Such a volume cannot grant the [lease](../volume-lease.md), so the coordinator polled it instead. A volume refuses polls while it is ahead or being audited,
or cannot make its epoch durable.

**Options.** Matching the text of the poll's error depends on the order of the old release's checks. Exempting the dismissal would let fenced coordinators accept it.

**Fix.** After a refused poll, the coordinator reads the volume's register. It counts if it names this cluster and this volume. An empty register does not count,
because a replaced disk has one. The poll stays, for volumes that have never been witnesses.

**Tests.** `TestRollbackIsDismissedBesideVolumesOfThePreviousRelease`, which fails without the fix, and `TestVolumeOfThePreviousReleaseGrantsTheLeaseOnlyByItsOwnUnfencedRegister`.

**Cost.** One more call after a refused poll.
