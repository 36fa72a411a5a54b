# A slow log reader stopped expiry

Found by independent testing of 9b0f138d. It was caused by [logging expiries in advance](log-omits-expiries.md). Behind a reader of 40 records per
second, 472 of 600 due objects remained, and 9 of 12 unrelated deletes were refused.

**Cause.** A batch of 128 records had the 2 s timeout of one. After a timeout, the same batch was written again.

**Fix.** A batch that takes over 0.25 s is followed by one of a quarter of its size, and a quick one doubles the limit. In the tester's script, all 600
objects then expired within 27 s.

**Test.** `TestExpiryAdvancesBehindASlowLogReader` failed on the old logic.

**Cost.** The first batch still saturates such a reader, which refused 1 of the script's 5 other deletes.
