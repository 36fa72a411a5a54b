# A coordinator that ran through a rollback of the others gave wrong answers

Found by independent testing of 25e7191, and the lifecycle rules by earlier reviews and checks. Independent testing of the first fix found
that it missed equal terms.

**Symptom.** After `volume dismiss`, 22% to 37% of the gets returned an overwritten version. As a voter, that coordinator acknowledged
entries that it did not store, and could win an election, after which a correct follower exited. Its completed check of the marks also let
the others run a lifecycle rule that had been removed. `coordinator add` waited for it without end.

**Cause.** etcd/raft acknowledges entries below its commit index without comparing them. `inheritMarkCheck` compared only the leader's address.
The first fix compared terms, but a dismissal raises the term to that of the last put + 1, which the discarded history often has too.

**Fix.** Raft messages, reports, read rounds and unconfirmed lookups carry the sender's applied index and the random ID of its term. The
member with the higher index can always compare the two, and tells the other.

- Members of different histories ignore each other, and `coordinator add` refuses one.
- A member exits only if most voters have another history. A rebuild was rejected, because that directory may have the only later metadata.
- A member whose state precedes the divergence copies nothing while both histories answer. In a test, an empty one had copied the discarded history.
- A leader that was reverted with its memory keeps its term ID. It shows by lacking an entry of its own term that a member has applied.
- The comparison of rows (R19) outvotes a member only if it has the majority's history. It had won the race with the exit in 2 of 10 runs.
- The comparison of terms remains for earlier releases, and now covers snapshot messages.
- A follower counts in a read round only with the leader's term ID. Independent testing of 4084db94 got stale gets from a surviving leader:
  a correct follower with a lower index could not compare their marks, adopted that leader's term, and confirmed it to the gateway.
  A later mark of an earlier term is now a contradiction too.
- The check of the marks is inherited only from a voter with the same term ID.

**Failed attempt.** The first draft also ignored a [fork without witnesses](fork-before-first-witnesses.md). The others then no longer
adopted its term, so it never found a log that was ahead of its own.

**Reverted memory.** If such a leader passes the survivor's index within the same term, both marks are equal. Raft then extended the
survivor's log. A hash chain in the state would need a new format, and its earlier values. Instead, Raft's consistency check also covers the
content: a message has the checksum of the entry that it follows or confirms, or else of the sender's last one, and duplicates are compared.
Entries hold two timestamps, so one checksum stands for the history. Reports compare in memory, so that a hung disk does not silence them.
A copy of the log compares on the source's disk. The same check stops a leader that alone was reverted, whose entries Raft would have kept.

Later fixes cover [compacted entries](checkpoint-replaces-other-history.md) and
[the entry before the log](entry-before-log-has-no-checksum.md).

**What stays open.** A survivor that was paused through the revert of memory answers lookups for up to 0.4 s while it is cut off from the
other coordinators. If the leader has yet to pass its index, a client's round confirms the old row
(`TestRoundConfirmsNoRowOfFollowerThatIsAheadOfItsRevertedLeader`). The client cannot compare checksums, because the round and the lookup
name different entries. A bound by the leader's last index would repeat lookups under load, and miss equal indexes. It was not built.

**Tests.** `test/regressions/diverged_history_test.go`, `TestCoordinatorThatRanThroughRollbackOfTheOthersStops`,
`internal/consensus/history_test.go`, `TestOnlyMemberWithTheMajoritysHistoryIsOutvoted`, `TestOnlyFollowerWithTheLeadersTermIDConfirmsIt`,
`TestRoundConfirmsNoRowOfAnotherHistory`, `TestRevertedCoordinatorsDoNotInheritMarkCheckOfOneThatKeptRunning` and `spec/divergence`.

**Cost.** An operator must empty that coordinator, or recover from it. About 40 bytes and one XXH3 of an entry per Raft message, 20 bytes per
reply to a round, and 10 per unconfirmed lookup, in fields that earlier releases ignore. After an election, a client's round fails until a
follower has applied the new term ID, and the coordinators confirm its lookups. The effect on speed was not measured.

Independent testing of 280b577 showed another cost. A voter confirms a follower's or a client's read round only once it has applied the new
leader's term ID. If the majority needs a voter that is slow to apply, only the leader answers lookups until then, and `status` calls the
healthy followers lagging. No get failed in those 2 runs, at a low load. The rule stays, because a round cannot tell that voter from the
one that confirmed stale reads.
