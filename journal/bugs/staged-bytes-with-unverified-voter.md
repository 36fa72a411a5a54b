# Refused puts stayed staged beside an unverified voter

Found by independent testing of dc80f07.

**Symptom.** One coordinator was down and another had been rebuilt from the third. The bytes of refused puts stayed beyond 5 minutes.

**Cause.** An erasure needs a majority of verified voters, and a copy is not verified by its source alone.

**Fix.** An unverified voter confirms the erasure of a write that never became visible, if the write began after the copy and in the
present term, and if the voter's state matches the leader's. Matching the leader matters: a damaged source and its copy could
otherwise outvote a healthy leader that has acknowledged the put (`WITHOUT_LEADER_MATCH` in `spec/erasure`).

The voter remembers the terms whose leaders it has matched, so an election changes nothing if it has matched every leader since the
write (`TestUnverifiedVoterConfirmsErasureOfPutThatAnEarlierLeaderRefused`).

A restart lost that memory. From cluster version 2, the store's record holds it. That alone failed in 10 of 10 runs, because a restart skips
terms. A term without an entry in the log has decided nothing, so it now needs no match.

**What stays open.** Writes from before the copy or before a leader that it has not matched, and deleted objects, wait for the third voter.

**Proof that no rule can free them.** A is running, B is its copy, and C is down. In one run, the put was refused. In another, A and C
committed it and the client was told so. A's store then changed, with valid checksums, to that of the first run, and B copied it. If the
log is compacted and the volumes have missed the decision, every running node has the same state in both runs. A rule that frees the
bytes in the first run thus erases an acknowledged object in the second, through one node's fault, although C could have saved it. The same
holds if C led unmatched, and committed a put that the damage in A and B refused. Data takes precedence over the deadline. A log
that still has the put does not show its outcome, which depends on the earlier state.

**Tests.** `test/regressions/unverified_voter_test.go` and `TestMatchedWritesExcludeTermsBeforeAnUnmatchedLeader`.

**Cost.** If the leader's store is damaged undetectably, the put that it has refused is erased although the absent voter would have
committed it. An unverified voter writes its record once per term.
