# An empty coordinator skipped the mark check of a restored cluster

**Found by** independent testing of 073afa6. Two coordinators return to a snapshot from before the volumes' move, the third is empty, and
only a new disk runs. Gets of an acknowledged key returned 404.

**Cause.** The check waited for a volume that the store had listed at the process's start. An empty store has none, so the new disk completed it.

**Failed attempt.** An empty coordinator also listed the volumes that await their move or retain replicas. That broke
`TestLeaderRemovesNoVolumeBeforeAnyHasMoved`: after a restore to which no old volume returns, every coordinator refused the queries of
`retained release --force`. The empty followers of such a restore see the same state as those of the rollback.

**Fix.** The list is gone. While volumes await their move, the check needs a volume whose heartbeat shows a retention, present or ended. Every
moved volume has one, even if it is empty. A new disk has one only after a forced release, which so ends the wait, and durably. Exempting the
release's queries from the check proved unnecessary: it needs none unless a live volume retains replicas or is ahead, and now makes none.

**Tests.** `TestEmptyCoordinatorDoesNotRuleOutRollbackToBeforeTheMove` and `TestNewDiskDoesNotRuleOutRollbackToEmptyFollowers`, which fail with the
old logic, and `TestForcedReleaseEndsTheWaitForVolumesThatNeverMove`.

**Cost.** A restored cluster whose old disks are all dead serves only after `retained release --force`, or once they are replaced or lost.
The refusal names that command.
