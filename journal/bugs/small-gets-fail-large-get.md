# Small gets made a large get fail on a slow link

**Symptom.** With 1 Mbit/s from healthy volumes, a get of 4 MB ended with 503 after 71 s beside about 4 gets of 1 KB per second. Without them it
succeeded in 109 s. Release 33daf671 has it.

**Cause.** A read outlasts its timeout while bytes arrive on a slow link. So that other reads' bytes do not prolong an unreadable get, any read that
succeeded within 0.5 s hid that interval's progress, and reset the record of the slow link. But 1 KB is fast on any link.

**Fix.** Reads of over 64 KiB already have their own connections. They now count only the bytes on those, and have their own history, in which only
large reads are fast. Small reads still consult all connections and all reads, so they are not hedged more beside a large transfer.

**Failed attempt.** Ignoring small fast reads without separating the connections lets the large get succeed. But small replies then count as its
progress, and an unreadable get of 100 KB took 31 s instead of under 7 s.

**Tests.** `TestLargeGetOnASlowLinkSucceedsBesideSmallGets` fails without the fix, and `TestUnreadableGetFailsInTimeBesideOtherGets` with the failed
attempt. The get also succeeded on real processes.

**Cost.** Fast small reads no longer show a large one that the link has recovered, so its hedge can wait 2 s for up to 5 s after a slow transfer.
