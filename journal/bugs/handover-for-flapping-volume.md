# A flapping volume caused a needless change of leader

Found by running `TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond` many times. It failed once, with a failed copy.

**Symptom.** One of 3 volumes has a link of 2 Mbit/s, and seems down for a moment every 2 s. In 4 of about 500 runs a copy was cancelled. The two that
had a log showed that the leader had handed over because "too few volumes reach this coordinator". After a forced transfer, a copy of the next leader
failed in 21 of 54 runs.

**Cause.** The leader compared its view with the followers' only at the start and the end of 200 ms. A follower can notice an outage a tick later
and its end a tick earlier, so both comparisons could favour it, although it had missed the volume too.

**Fix.** The leader compares every 100 ms. It then handed over in none of 790 runs.

**Test.** `TestAdvantageAtBothEdgesOfAnOutageConfirmsNoVoter`, which fails on the old logic.

**Cost.** One more call to each voter before a transfer, which takes no longer than before.
