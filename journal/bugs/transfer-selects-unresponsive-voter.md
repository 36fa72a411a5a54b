# A leader kept handing over to a voter that could not call it

Found by independent testing, also in dc80f07. The volumes and one follower could not dial the leader. All writes failed while that lasted,
although the other follower reached every node.

**Cause.** The leader selected its successor among the voters that answered its own calls. The transfer needs one whose Raft messages arrive, so
it was refused, and the same voter was selected again.

**Fix.** Only a voter that is responsive in Raft is selected, also by a leader with a full disk.

**Test.** `TestLeaderDoesNotSelectVoterThatCannotAcknowledgeItsLog` failed in 20 of 20 runs without the fix.
`TestLeaderGivesWayOnlyToVoterThatReachesIt` mostly passes without it, because a transfer succeeds while the log is idle.
