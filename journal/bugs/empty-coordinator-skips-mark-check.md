# An empty coordinator skips the mark check of a restored cluster (open)

**Found by** independent testing of 073afa6. Two coordinators return to a snapshot from before the volumes' move, the third is empty, and
only a new disk runs. Gets of an acknowledged key return 404.

**Cause.** `runMarkCheck` lists the known volumes at the process's start. An empty store has none, so the new disk completes the check.

**Failed attempt.** An empty coordinator also listed the volumes that await their move or retain replicas. That fixed the tester's script
and both expected-failure tests, but broke `TestLeaderRemovesNoVolumeBeforeAnyHasMoved`: after a restore to which no old volume returns,
every coordinator refused the queries of `retained release --force`. The empty followers of such a restore see the same state as those
of the rollback. It was reverted. A fix needs a way for the operator to end the wait.

**Test.** `TestEmptyCoordinatorDoesNotRuleOutRollbackToBeforeTheMove` is expected to fail.
