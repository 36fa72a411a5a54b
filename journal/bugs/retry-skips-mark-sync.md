# A retry acknowledged a write that no volume had recorded

**Found by** independent testing, as a lead. It was reproduced with a cluster inside a test, not on separate processes.

**Symptom.** The retry of `UpdateLifecycle` returned while its first attempt still waited for the [marks](short-rollback-unnoticed.md).
A rollback of the coordinators and witnesses at that moment went unnoticed.

**Cause.** The client reads a stored outcome with a commit that has no votes, and the leader waited only for the volumes that had voted.
The retry of a part whose upload has ended takes the same path, and a commit can lose unsigned votes.

**Fix.** A successful commit with fewer than 3 votes waits for 2 volumes, as a mutation does.

**Other paths.** Every other stored outcome returns through a full commit or a mutation, and both wait. A read does not wait, and neither does
a refusal, so creating an existing bucket again in `us-east-1` gives 200 without a sync. An operator's commands never had one.

**Test.** `TestRollbackOfWriteThatOnlyItsRetryHasAcknowledgedIsDetected`, which fails without the fix.

**Cost.** One round of syncs for each lookup that finds a successful outcome.
