# A put that could not be dated took effect after its deadline

Found by independent testing of 6513e20, which introduced it. All coordinators crashed while a put had its votes. Two started, with
clocks 5 s apart, and exchanged leadership every 9 s. Gets returned 404 for 48 s. The key appeared when the third one started.

**Cause.** The leader refused the commit for lack of a date (R27), so the put stayed in doubt. Nothing logged the log time, so each
election restarted the put's deadline.

**Fix.** The poll of a transaction aborts it if its commit cannot be dated, whatever its votes and keepalives. Such a transaction is
always inherited, and a leader polls those when its term begins.

**Test.** `regressions.TestPutThatCannotBeDatedNeverTakesEffect`.

**Cost.** Puts in doubt fail if their new leader cannot date them, even if it could a moment later.
