# Starting a coordinator on an old or empty disk

## Problem

Plain Raft loses acknowledged writes when C is down, writes commit on A and B, and B returns on an old disk and meets
C. `TestLostDiskAndLaggingMemberFormNoMajority` fails in that way when the commit gate is disabled.

## Floor inside or outside Raft

The first design kept the floor while Raft runs: filter votes and campaigns against it, compare the leader's `Match`,
and recompute a floor that stays unreachable. It still needed a copy path that works without a leader.

The chosen design always copies up to the floor before entering Raft. The node is then equivalent to one that lost
nothing, no vote filter exists, and `Match` cannot exceed the log. The first design was not built. The copy path also
serves a follower that is behind the leader's memory, so the Raft loop never reads the disk and snapshot messages
carry no data. The price is that a restarted node does not vote while it copies.

## Wrong guesses

[restart-model.md](restart-model.md) has the counterexamples.

- Fencing in one step, with each witness raising its own term by one. Witnesses hold different terms, so a majority
  can remain at or below the old leader's. The fence reads first and raises to one common term.
- Fencing only the witnesses. The old leader can commit a change of the set "on every voter" with a forgotten
  acknowledgment, and continue on unfenced witnesses. The model has the counterexample; the voters are fenced too.
- One round of floor queries. A round is not a snapshot, and the model has a counterexample.
- Holding back the vote responses instead of the requests, to overlap the two syncs. A voter could then forget a term
  that nothing has recorded. Rejected by reasoning.
- Writing the witnesses while the entry replicates. A recorded position that is then lost blocks every start.
  Rejected by reasoning.
- Ignoring the witnesses when all voters answer. That is safe within the fault bound, but two wiped members and a
  lagging third would resume from a stale log, and `Resolve` would then call live replicas dead. An empty node now
  needs a leader or the witnesses.

## Cost

`go test -run XXX -bench Commit ./internal/consensus`: 3 coordinators and 5 witnesses in one process, TLS on loopback,
one shared virtual disk, 160-byte commands, a state machine that discards them, closed loop. The 32-core machine had
other load. Cells hold three alternating runs.

| | 1 writer, p50 ms | 256 writers, p50 ms | p99 ms | thousand commands/s |
|---|---|---|---|---|
| healthy, plain Raft | 0.73, 0.82, 0.73 | 1.76, 1.70, 2.00 | 3.6, 3.9, 4.1 | 139, 138, 123 |
| healthy, R17 | 0.77, 0.80, 0.88 | 1.84, 2.49, 1.94 | 4.8, 8.9, 3.8 | 131, 85, 125 |
| follower down, plain Raft | 0.72, 0.77, 0.68 | 1.86, 1.89, 1.97 | 3.8, 5.4, 4.6 | 130, 117, 123 |
| follower down, R17 | 1.57, 1.58, 1.74 | 3.57, 3.22, 3.66 | 6.9, 6.0, 8.4 | 67, 76, 65 |

Waiting for the slowest voter adds about 10% to the median commit. With a follower down, the witness write is a second
sync in series and about doubles it. The 10 ms that a late voter gets was chosen, not tuned.

## Do the tests see the rules?

Nine rules were removed one at a time. The first suite caught five. Tests were added for three more: the spent vote,
R15, and log retention during a transfer. No test fails when the commit gate ignores the voters of an unapplied
configuration; that rule is kept as the conservative choice. The 12 default random schedules caught only the stale
read, so the directed scenarios carry R16 and R17. `TestUnanimousIndexCountsTheVotersOfEveryActiveConfiguration` was added
later, and fails if the gate reads only the applied configuration.
