# `recover` omitted a deposed leader's last acknowledged write

Found by independent testing of 4ac33b8. After `recover` from a deposed leader, a deleted key returned, if the cluster had run dc80f07
or was at cluster version 0.

**Cause.** The [fix for discarded entries](recover-applies-discarded-entries.md) omitted every entry above the stored commit index
if a later term was known and no volume had recorded the end of the survivor's. A crashed leader has not stored its last commit index.

**Fix.** Version 0 now records the ends of its terms. Without a record, the earlier rule applies again: the replay stops only at an index
that the later term has used, or at a put that no volume is known to hold. Losing an acknowledged write is worse than applying one
whose request had no result.

**Tests.** `TestRecoveryAtVersion0KeepsLastAcknowledgedWrite` and `TestRecoveryWithoutRecordedTermEndKeepsLastAcknowledgedWrite`.

**Cost.** Without a record, a discarded write can take effect again, which is a known issue. The preview counts such entries.
