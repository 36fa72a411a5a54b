# Repair raised the alert for stuck writes

**Found by** a review of the fix for [slow links](repair-livelock-on-slow-link.md), and reproduced with `promtool`.

**Cause.** `ZalstoreWritesStuckInDoubt` compared all in-doubt transactions with the rate of puts. Copies are transactions too, so 2 minutes of
repair on an idle cluster raised it. Its action, a change of the leader, aborts those copies.

**Fix.** It reads the new gauge `zalstore_puts_in_doubt`. `ZalstoreRepairStalled` covers copies.

**Tests.** `TestSlowCopyIsNotCountedAsAPutInDoubt`, and a case in `alerts_test.yml`.

**Cost.** The new rule is silent while an earlier release leads.
