# After a slow transfer, gets waited 2 s for a paused volume

Found by independent testing of d21bcbc6. It was caused by [the fix for slow links](get-fails-on-slow-link.md). An idle gateway had read over slow links, which
then recovered. Its next gets took 1.7 to 2 s beside one paused or slow volume, instead of 0.06 s.

**Cause.** Only a fast read ended the postponement of hedges.

**Fix.** It also ends 5 s after the last slow transfer.

**Test.** `client.TestGetIsHedgedAgainAfterASlowLinkHasRecovered` failed on the old logic.

**Cost.** On a link that is still slow, the first read after such a gap is hedged again.
