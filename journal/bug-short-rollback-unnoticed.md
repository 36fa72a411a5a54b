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

**What stays open.** Both need a rollback of all coordinators and most witnesses.

- Commits reach a volume about 50 ms after the client's answer, and count only from the term's first heartbeat. Until then, the volume
  is in the same state as after a crash that lost the `Prepare`, when it must free the replica within 5 minutes. Only a second sync
  on the volumes before every answer could separate the two; that was not built.
- A leader that is reverted with its memory keeps its term's ID. If the surviving volumes stay away until it has used their indexes
  again, their marks are contained. Remembering each volume's last mark in the leader was designed but not built: an election
  forgets it, and any volume could present a recent mark in another's name.

**Tests.** `TestRollbackBetweenTwoHeartbeatsErasesNothing` and `TestReplicaThatVanishesSoonAfterItsCommitIsMarkedDamaged`.

**Cost.** One more call per volume every 2 s under load, and the leader keeps the owners of 4 s of commits. It was not measured.
