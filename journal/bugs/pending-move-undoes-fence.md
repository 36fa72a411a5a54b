# A fenced leader took back the volumes whose move to it was pending

Found by independent testing of 073afa6; dc80f07 has it too. The coordinators of a restored cluster were paused while volumes restarted with
`--move-to-cluster`. The restore was repeated elsewhere and printed `fenced: true`. Once the first coordinators resumed, both clusters acknowledged puts.

**Cause.** `ClaimWitness` enrolled a moving volume unconditionally. It was the one enrollment of a leader that
[ignored the nonce](old-leader-undoes-fence.md).

**First fix.** A leader with witnesses now enrolls it by the rule of `spec/reenrollment`, whose variant without the nonce is the counterexample. A restored cluster
has no witnesses until 3 volumes have moved. The volume therefore refuses a claim without a nonce if another cluster has enrolled it since its start.
The tester's script then held with 0, 2 and 3 moved volumes.

**What remained.** A volume that restarted after the second restore with the first one's ID could join that cluster while it had no witnesses. The register does not record
the order of two restores. Refusing every register of a third cluster was rejected: after a failed restore and one with `--skip-fence`, no volume could move.
Such a leader also enrolled the 1 or 2 volumes that had already moved to it again, as soon as their heartbeats reported the fence.

**Last fix.** A leader without witnesses takes a register only from a [predecessor](../predecessors.md), and with the nonce. The volume's record of recent
enrollments is gone. A leader of 33daf671 still claims without a nonce, and an upgraded volume allows that only from the cluster that it is leaving.

**Tests.** `TestPendingMoveDoesNotUndoALaterFence` failed in 5 of 5 runs before the first fix, and
`TestRestartedMoveDoesNotUndoALaterFenceOfAClusterWithWitnesses` in 4 of 5. `TestRestartedMoveDoesNotUndoALaterFenceOfAClusterWithoutWitnesses`,
`TestLeaderWithoutWitnessesDoesNotUndoTheFenceOfItsMovedVolumes` and `TestClaimWithoutNonceTakesARegisterOnlyFromTheClusterThatTheVolumeLeaves` fail without the last.

**Cost.** A move reads the witnesses first. If the second restore fails and the first cluster has no witnesses, the restore must be repeated.
