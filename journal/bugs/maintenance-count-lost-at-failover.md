# A leader that stopped right after a copy into maintenance did not log it

Found by a review of the fix in [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

**Symptom.** The new leader reported no chunk that was only in maintenance, and moved none back.

**Cause.** The count was logged up to 0.25 s after the copy.

**Fix.** At cluster version 2, a batch with such copies logs the count, including the copies in progress, before it starts. The settings
have a lock of their own, so a last replica does not wait for a change of volumes. If that entry is refused, the copies still run.

**Test.** `TestNewLeaderReportsCopiesIntoMaintenanceThatEndedJustBeforeTheFailover`, which fails with the old logic.

**Cost.** One log entry before each such batch. A successor can report chunks whose copies had failed, until its next scan.

**Open.** Cluster version 1 cannot log the count.
