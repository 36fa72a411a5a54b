# A leader that could not dial the volumes refused every delete

Found by independent testing of 3983b51, which introduced it ([the round of calls](deletes-succeed-beside-silent-volumes.md)). The
leader's connections to the volumes dropped their packets, while heartbeats arrived. Puts succeeded, and deletes failed for the 40 s observed.

**Cause.** A delete needed 3 volumes to answer the leader itself, but only missing heartbeats transferred leadership.

**Fix.** Since cc2bf73, a leader that cannot call most witnesses reports that and transfers leadership, which already passed the original
case. That takes 10 s or more, and happens at most once in 10 minutes. So a round that has not succeeded after 100 ms now also asks the other
voters to run one. Their calls begin after the delete has arrived too, so they prove the same.

**Test.** `regressions.TestLeaderThatCannotDialVolumesServesDeletes`.

**Cost.** One new method, which voters of earlier releases refuse. Each round of such a leader takes 100 ms, and so does a refusal at least.
