# Refused puts stayed staged beside an unverified voter

Found by independent testing of dc80f07.

**Symptom.** One coordinator was down and another had been rebuilt from the third. The bytes of refused puts stayed beyond 5 minutes.

**Cause.** An erasure needs a majority of verified voters, and a copy is not verified by its source alone.

**Fix.** An unverified voter confirms the erasure of a write that never became visible, if the write began after the copy and in the
present term, and if the voter's state matches the leader's. Matching the leader matters: a damaged source and its copy could
otherwise outvote a healthy leader that has acknowledged the put (`WITHOUT_LEADER_MATCH` in `spec/erasure`).

The voter remembers the terms whose leaders it has matched, so an election changes nothing if it has matched every leader since the
write (`TestUnverifiedVoterConfirmsErasureOfPutThatAnEarlierLeaderRefused`).

**What stays open.** Writes from before the copy, or from a term before the voter's last start, and deleted objects, wait for the third voter. For the first
kind only one independent store is left, and trusting it would let one node erase a live replica.

**Test.** `TestUnverifiedVoterConfirmsErasureOfRefusedPut`.

**Cost.** If the leader's store is damaged undetectably, the put that it has refused is erased although the absent voter would have
committed it.
