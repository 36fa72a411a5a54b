# A new coordinator could not replace a dead machine's

**Found by** independent testing of f3132044. 3 machines each run a coordinator and a volume, and one dies. `coordinator replace` and
`coordinator add --non-voting` had not returned after 70 s. With 33daf671 the replacement succeeded.

**Cause.** The [start quorum](old-witness-and-old-coordinator.md#the-start-quorum) applied to every new process that missed a voter. It is 3 of 3
witnesses, and with 3 volumes the leader cannot replace the dead one.

**Options.**

| Option | Result |
|---|---|
| Exempt any node beside a running majority | Unsafe by reasoning. With 5 voters, a voter can have forgotten its vote in a term that only the unreachable candidate and the witnesses know. |
| Exempt any node that its log shows as a learner | Unsafe by reasoning. That log can be an old copy from before its promotion. |
| Exempt a learner beside a running majority (chosen) | The majority has lost nothing, and so has any committed promotion. The node copies that entry, and starts again as a voter. Without one, none of its votes or acknowledgments has counted. |

The learner still needs most witnesses, and the start quorum if it must depose a leader that has not answered.

**Tests.** `TestNewMemberReplacesDeadVoterWithOnlyMostWitnesses` fails without the fix. `TestVoterNeedsTheStartQuorumBesideARunningMajority` fails with the
first option. The model `spec/restart` has no learners, so it does not check this rule.

**Cost.** None.
