# On a busy gateway, an unreadable get failed only after 30 s

Found by independent testing of d21bcbc6. It was caused by [the fix for slow links](get-fails-on-slow-link.md). Two volumes of a key were paused, and its third
replica was corrupt. 073afa6 failed that get within 4.4 s.

**Cause.** The bytes of other gets from the third volume counted as this read's progress, so it looked like a slow transfer and was retried 8 times.

**Fix.** An interval in which another read succeeded quickly is no progress, because the link is then not slow.

**Test.** `client.TestUnreadableGetFailsInTimeBesideOtherGets` failed on the old logic.

**Cost.** One atomic increment per read.
