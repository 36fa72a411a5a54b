# Rollbacks and reverts between two heartbeats went unnoticed

Found by earlier reviews and checks.

**Symptom.** The coordinators and the witnesses returned to a snapshot from after the last heartbeat. No volume was ahead, so the
later replicas counted as dead. A volume that was reverted with its memory by that little lacked replicas without anyone noticing.

**Cause.** Marks and log positions travelled only with heartbeats.

**Fix.**

- Each batch of commits that the leader sends to a volume carries a mark that covers them. The volume takes it if it is of the term of
  its present mark, which it then implies.
- Those batches follow the client's answer by about 50 ms. Until then, the volume is in the same state as after a crash that lost the
  `Prepare`, when it must free the replica. From cluster version 2, the leader therefore holds the answer until the put's volumes have
  synced a mark. A write without replicas waits for 2 of 3 volumes, preferably no witnesses. Concurrent writes share a call, and a volume
  that lacks the term's first mark sends a heartbeat for it.
- The leader asks each volume once more for every replica, 2 to 4 s after its commit, and marks the missing ones as damaged. A later
  revert spans a heartbeat. An election within those seconds skips the check. Comparing a vote's position with that at its `Prepare`
  is not exact, as [rollback-mark.md](../rollback-mark.md) had assumed: writes that are in flight advance the position too.
- A leader that is reverted with its memory keeps its term's ID, and used to accept the survivors' marks once it had used their indexes
  again. It now remembers each volume's latest mark and rejects a later one. Memory alone was not enough, because an election forgets it
  and the other voters confirm erasures, so it logs that index as a limit while the volume is silent. The signature covers the volume's
  ID, so no volume can present its mark in another's name. This needs cluster version 2.

**What stays open.** Both need a rollback of all coordinators and most witnesses.

- A write is acknowledged without the mark of a volume that fails or takes over 0.2 s. It has committed by then, so waiting would only
  leave its client without a result for as long as one volume is down.
- A leader that is reverted with its memory gives marks for up to 2 s, until it finds the surviving volumes silent. Lost entries are
  hidden if it has used all their indexes again by then (`TestMarkOfLostEntryIsNotContainedInTheSameTerm`). Until a survivor returns, it
  is in the same state as a leader whose volumes are down, so it serves the old metadata and runs the old rules.

Independent testing of 99d174c also undid a delete, by reverting the coordinators and the 3 volumes that had synced its mark before the
others' next heartbeat (`TestRollbackOfLastDeleteAndItsMarkVolumesIsDetected`). No selection of volumes prevents that: the remaining nodes
are in the same state as without the delete. Only a sync on every volume would, at 300 calls per write. A put has the same limit.

**Tests.** `TestRollbackBeforeThePublicationErasesNothing`, `TestRollbackWithPowerLossOfSurvivorsErasesNothing`,
`TestRollbackOfLastDeleteIsDetected` and `WITHOUT_MARK_SYNC` in `spec/rollback` cover the second sync. The other parts have
`TestRollbackBetweenTwoHeartbeatsErasesNothing` and `TestReplicaThatVanishesSoonAfterItsCommitIsMarkedDamaged`.
`spec/revert` and `TestMarkOfRevertedLeaderIsNotContainedAfterItsIndexIsUsedAgain` cover the limit. That test signs the lost mark itself;
no process was reverted with its memory.

**Cost.** One more call per volume every 2 s under load, and the leader keeps the owners of 4 s of commits. Two log entries per outage of a
volume, whose mark advances one heartbeat later. None of it was measured.

## Cost of the second sync

A first version, which covered only puts, ran alternately with its parent for 5 s each, on a machine that was busy with other work.

| | without | with |
|---|---|---|
| puts of 4 KB per second, with 6 volumes on one disk and 128 in flight | 5,571; 6,883; 7,039 | 3,206; 5,179; 4,181 |
| their p99, ms | 47; 35; 36 | 98; 46; 54 |
| commits per second of 25,000 offered, with 300 stub volumes (`TestCoordinatorCost`) | 24,968; 14,382; 24,753 | 26,100; 12,209; 24,987 |
| the leader's CPU time per put in those runs, µs | 76; 75; 61 | 207; 137; 180 |

Other work starved the second pair. Stubs answer at once, so their calls are rarely shared.
[An idle machine](../runs/cost-of-the-fixes.md#the-second-sync) measured the final version. The peak load was not repeated on separate machines, where those of the volumes had 24% idle time.

The final version ran alternately with its parent in the same way, without an error:

| | without | with |
|---|---|---|
| puts of 4 KB per second | 10,029; 5,205; 7,831 | 5,516; 5,258; 5,113 |
| operations per second with 60% such puts and 40% deletes | 11,356; 6,836; 9,895 | 5,174; 6,044; 5,398 |
| p50 of 200 puts of photos per second, ms | 10.3; 11.8; 9.1 | 19.2; 12.5; 15.2 |
| commits per second with stub volumes, while other work starved both | 18,155; 12,141; 14,921 | 12,742; 10,063; 9,001 |
| the leader's CPU time per put in those runs, µs | 72; 73; 71 | 143; 130; 138 |
