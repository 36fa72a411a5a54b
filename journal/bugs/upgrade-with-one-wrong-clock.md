# A rolling upgrade refused writes if one clock was 2 s ahead

Found by independent testing of 6513e20, which introduced it. While the second coordinator was stopped for its upgrade, every put failed.

**Cause.** Two wall clocks that differ need references to decide between them (R27). Members of dc80f07 keep none, and as leaders they
give none to upgraded followers.

| option | verdict |
|---|---|
| Add a check of the clocks to the upgrade steps | Rejected. The cluster must serve without it. |
| Trust the leader's reference | Rejected. The successor of an old leader has none. |
| **Count the stopped voter's last wall clock, as dc80f07 does** | Chosen. |

The options were compared by reasoning.

**Fix.** While a voter supports no cluster version above 1 and a reference is missing, the last wall clock of an absent voter supports a
date, continued by the leader's monotonic clock. A step of that clock above 0.5 s discards it. Lifecycle rules never use it.

**Test.** `clocks.TestStoppedMemberOfAnOldReleaseDecidesBetweenTwoClocks` and `TestStoppedMemberDecidesNothingAfterAJumpOrTheUpgrade`.

**Cost.** In that state, dates depend on the rate of the leader's monotonic clock, as they do in dc80f07. A leader that has not heard the
stopped voter since its own last start or pause still refuses writes. That is R27's refusal after a cold start: two wall clocks
without references look the same whichever is wrong, so any choice misdates writes in one of the two cases (`WITHOUT_REFUSAL` in `spec/clocks`).
