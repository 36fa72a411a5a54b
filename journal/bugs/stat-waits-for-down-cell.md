# `stat` waited over 20 s for each cell that was down

Found by the [review of leases](../review-of-leases-and-scheduling.md).

**Cause.** `stat` shared the calls of `fsck`, which retry for 20 s so that a check of hours survives a restart. It asks the cells in turn, so a first cell that was down also delayed
the keys of the others.

**Fix.** `stat` and `lock discard` first find the owner with the timeout of a get, 3.5 s per cell. `fsck` and `retained` keep the long retries.

**Test.** `TestStatWaitsForADownCellNoLongerThanAGet`.
