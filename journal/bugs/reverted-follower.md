# One follower that is reverted with its memory

## Problem

A follower that resumes from a snapshot of its memory has lost entries which it acknowledged, and does not catch up first (R16). If the
other follower lags, the two form a majority without those entries. [A review](../review-of-leaderless-reads-and-batching.md#the-defect-one-follower-is-reverted-with-its-memory)
showed on real processes that they then elect a leader which lacks acknowledged deletes, as in 33daf671. With gets without a leader, a
pause of 0.1 s sufficed to serve deleted keys.

## Fix

An entry is final only when all voters hold it or the witnesses have its position (R17), so the evidence already existed.

- A round without the leader asks the voters to read the witnesses, and raises its read index to their position. Each voter answers all
  waiting requests with one read.
- A candidate already gets the witnesses' position when it records its term. It requests no vote if its log is behind that. If it records
  the term on all voters instead, it compares its log with what each of them may have committed.

## Options

| Option | Result |
|---|---|
| Exclude such reverts from the fault bounds, and change nothing | Done first. It left a fault that needed an election before, and only a late leader now. |
| Remove gets without a leader | Rejected. Every get would wait for each election again, and the election would still lose the deletes. |
| A flag in the round's ordinary request, which makes each voter read the witnesses first | Not built. Hung witnesses would delay the rounds that a returning leader could confirm. |
| Clients read the witnesses themselves | Not built. Each witness would get one call per round and gateway, and clients may not call that method. |
| The candidate compares its log with the end of every voter's log | Failed `TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown` in 10 of 10 runs. With the witnesses down, a deposed leader's uncommitted entry kept the others from being elected. |
| It compares with their commit indexes | Unsafe by reading: a leader that has restarted reports an old one. |
| It compares with the commit index or, if higher, the log's end at that voter's start | Chosen. |

A candidate that only withholds its vote requests would campaign first again, and each of its terms resets the timer of the voter that has
the entry. It therefore abstains for 10 s, or until it hears a leader. The first version paused only our own election timer, and etcd/raft's
still campaigned every 1 to 2 s. The former leader then needed up to 17 s to win after its return, in 20 runs. With pre-votes withheld, it needs up to 2 s.

## Cost

A round without the leader takes two further round trips, and needs a read quorum of the witnesses. Commits and elections need the witnesses
in that situation too. `TestGetWithoutTheLeaderDeniesNoOverdueEntry` had kept most witnesses dead, and now restarts them before its gets.

## Checks

`spec/revertedvoter` has 3 searches and 4 counterexamples. Both tests in `reverted_follower_test.go` fail without the fix.

## What remains

An independent test on real processes confirmed the fix with 6 witnesses, and reproduced the first two of these cases. The fault bounds therefore still exclude reverts of memory.

- A follower that returns to an earlier term can confirm that term's paused leader. Only a read of the witnesses in every round would notice.
- With exactly 4 witnesses, two write quorums need not intersect, so a candidate can miss the position. That now
  [needs 2 witnesses that miss the commit](disjoint-witness-quorums.md).
- A coordinator of 33daf671 makes neither check, and relays no position.
