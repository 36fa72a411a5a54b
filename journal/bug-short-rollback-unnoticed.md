# Rollbacks and reverts between two heartbeats went unnoticed

Found by earlier reviews and checks.

**Symptom.** The coordinators and the witnesses returned to a snapshot from after the last heartbeat. No volume was ahead, so the
later replicas counted as dead. A volume that was reverted with its memory by that little lacked replicas without anyone noticing.

**Cause.** Marks and log positions travelled only with heartbeats.

**Fix.**

- Each batch of commits that the leader sends to a volume carries a mark that covers them. The volume takes it if it is of the term of
  its present mark, which it then implies.
- The leader asks each volume once more for every replica, 2 to 4 s after its commit, and marks the missing ones as damaged. A later
  revert spans a heartbeat. An election within those seconds skips the check. Comparing a vote's position with that at its `Prepare`
  is not exact, as [rollback-mark.md](rollback-mark.md) had assumed: writes that are in flight advance the position too.
- A leader that is reverted with its memory keeps its term's ID, and used to accept the survivors' marks once it had used their indexes
  again. It now remembers each volume's latest mark and rejects a later one. Memory alone was not enough, because an election forgets it
  and the other voters confirm erasures, so it logs that index as a limit while the volume is silent. The signature covers the volume's
  ID, so no volume can present its mark in another's name. This needs cluster version 2.

**What stays open.** Both need a rollback of all coordinators and most witnesses.

- Commits reach a volume about 50 ms after the client's answer, and count only from the term's first heartbeat. Until then, the volume
  is in the same state as after a crash that lost the `Prepare`, when it must free the replica within 5 minutes. Only a second sync
  on the volumes before every answer could separate the two; that was not built.
- A leader that is reverted with its memory gives marks for up to 2 s, until it finds the surviving volumes silent. Lost entries are
  hidden if it has used all their indexes again by then (`TestMarkOfLostEntryIsNotContainedInTheSameTerm`). Until a survivor returns, it
  is in the same state as a leader whose volumes are down, so it serves the old metadata and runs the old rules.

**Tests.** `TestRollbackBetweenTwoHeartbeatsErasesNothing` and `TestReplicaThatVanishesSoonAfterItsCommitIsMarkedDamaged`.
`spec/revert` and `TestMarkOfRevertedLeaderIsNotContainedAfterItsIndexIsUsedAgain` cover the limit. That test signs the lost mark itself;
no process was reverted with its memory.

**Cost.** One more call per volume every 2 s under load, and the leader keeps the owners of 4 s of commits. Two log entries per outage of a
volume, whose mark advances one heartbeat later. None of it was measured.
