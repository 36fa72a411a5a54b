# Reverted coordinators answered before they had seen the marks

Found by independent testing of dc80f07.

**Symptom.** After a rollback of the coordinators and the witnesses, gets returned the snapshot's state until the next heartbeats,
although 2 volumes that were ahead ran throughout.

**Cause.** A coordinator refused requests only once 2 volumes were logged as ahead.

**Fix.** A coordinator that starts serves no client until it has compared the volumes' marks with a linearizable read, and fewer than
2 volumes can be ahead. It waits for at least 1 s, because the metadata may not list every volume, and up to 2 s after the election
for silent ones. It skips all that if another voter has completed the check, so a rolling restart is not delayed.

An unlimited wait was rejected: a cluster must resume with 2 volumes lost. So volumes that start later than that still find that old
metadata has been served.

**Tests.** `TestRevertedCoordinatorsServeNothingBeforeTheMarksArrive`, and `WITHOUT_START_CHECK` in `spec/dismissal`.

**Cost.** After a start of all coordinators, service begins up to 2 s later.
