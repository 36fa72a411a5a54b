# A commit and an election could use disjoint halves of 4 witnesses

**Symptom.** The leader L and the follower A commit an entry on the witnesses W1 and W2. A is
[reverted with its memory](reverted-follower.md), and L fails. A and B record a term on W3 and W4, and elect a leader without the entry.

**Cause.** The write quorum of 4 witnesses is 2, and both callers took the first 2 replies. The known issue named the failure of W1 and W2
as a condition. That was too narrow: 20 ms of delay sufficed, with all witnesses running.

**Fix.** A write that has only 2 of 4 replies waits up to 0.1 s for a third. If either caller reaches 3, the sets intersect. No message or
format changes. While a coordinator is down, a commit waits for the third witness instead of the second. With 2 silent witnesses it takes 0.1 s
longer, and puts and deletes are refused then anyway.

**No protocol closes the rest.** Consider two runs from the same state, each with the loss of one coordinator and 2 volumes. The guarantees
require service without an operator in both.

1. B, W3 and W4 fall silent. L, A, W1 and W2 must acknowledge a new bucket, which needs 1 volume.
2. L, W1 and W2 fall silent. A, B, W3 and W4 must answer reads, and know nothing of that bucket.

Let run 1 happen, revert A to the initial state, and exchange the silent nodes. A, B, W3 and W4 have the states and the messages of run 2,
so they deny the bucket. A clock does not help: a revert looks like a pause, which may cost only time.

| Option | Result |
|---|---|
| A quorum of 3 for commits | Stops run 1 (`COMMIT_QUORUM=3` in `spec/fourwitnesses`). |
| A quorum of 3 for elections | Stops run 2 (`ELECTION_QUORUM=3`). |
| 3 witnesses, or a double weight for one | All quorums intersect, but the loss of some 2 volumes stops both runs. |
| The leader first logs a smaller set | That entry is lost in the same revert. |
| A quorum of 3 only for puts and deletes, which need 3 volumes anyway | Not built. One such entry in the log when 2 witnesses fail would block all later entries, and so all reads. |

**Tests.** `TestCandidateWaitsForThirdOfFourWitnesses` and `TestCommitWaitsForThirdOfFourWitnesses` fail without the fix.
`TestFollowersElectNoLeaderThatLacksAFinalEntryBesideFourWitnesses` has both partitions, and is still expected to fail.
