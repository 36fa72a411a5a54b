# Moves in several directions multiplied the stored outcomes

Found by the promise check. After 39 moves among 3 cells, one cell had 840,569 outcome rows for 8,307 objects, and a move took 60 to 430 s instead of 4. Nothing was lost. It is partly fixed.

**Cause.** Each import adds 15 minutes to an outcome's expiry, so a cell that already has the outcome stores it again, and the next move sent both rows. The 6,500 outcomes from before `cell add` have no slot, and
travel with every move.

**Fix.** The command reads up to 128 pages ahead, and merges a request's rows with the same content into the first, with their latest expiry. A move then adds one row per outcome and per such window.

**The first fix kept the last row instead,** because a sealed source was thought to store no outcome. A review found that the commit of a decided transaction extends one in any phase. The destination could then
accept the slots before the page with that row. This was found by reading, and not reproduced.

**Still open.** That row is added whenever an outcome returns, and it does not expire while moves form cycles. The margin keeps a retry from [applying twice](../slot-hand-over.md#outcomes) when the log times of two cells
drift apart. Adding it only once needs a mark on imported outcomes, and a model that shows one margin to be enough for several hand-overs.

**Wrong guess.** The first test moved slots around a ring of 3 cells, and passed without the fix. Rows multiply only when a cell receives those that the others have exchanged among themselves.

**Test.** `TestMoveCopiesOneRowOfEachOutcome` and `TestRepeatedOutcomesAreMergedIntoTheirFirstRow`. `TestMovesBackAndForthStoreNoOutcomeAgain` is expected to fail.
