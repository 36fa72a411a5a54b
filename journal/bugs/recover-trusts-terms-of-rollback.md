# `recover` preferred the history of a rollback

Found by independent testing of the fix of [recover-applies-discarded-entries.md](recover-applies-discarded-entries.md), which
caused it. Two reverted coordinators had elected a leader. The manual's "highest term" selected one of them, and 100 photos were
absent. `recover` from the complete directory omitted its last acknowledged delete.

**Cause.** Terms order only one history, and the reverted witnesses held the highest.

**Fix.** `recover` reads the volumes' marks. Entries up to a mark of the survivor's term are committed, and a later term counts only
if it ends above those. A directory is reported as rolled back if it lists a volume as ahead, or has ended a term below a mark of that
term. The manual then compares only indexes.

**Test.** `TestRecoveryDoesNotTrustTermsOfRollback`.

**Cost.** One more call to each volume.
