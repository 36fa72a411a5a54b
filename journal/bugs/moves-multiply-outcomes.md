# Moves back and forth multiply the stored outcomes

Found by the promise check, whose moves slowed from 4 to 20 s to 60 to 135 s while the data stayed small. It is still open, and nothing is lost.

**Cause.** Each import adds 15 minutes to an outcome's expiry, so a cell that already has the outcome stores it again, and the next move sends both rows. Outcomes from before `cell add` have no slot, and travel
with every move. While moves form cycles, they never expire. In the test, one round trip doubles 17 rows.

**No fix was built.** The margin keeps a retry from [applying twice](../slot-hand-over.md#outcomes) when the log times of two cells drift apart. Adding it only once needs a mark on imported outcomes,
and a model that shows one margin to be enough for several hand-overs. Sending only the last row of each request would bound each move, but not the lifetime.

**Test.** `TestMovesBackAndForthStoreNoOutcomeAgain` is expected to fail.
