# `fsck` passed although two cells owned a slot

Seen under a planted bug in the [promise check with cells](../promise-check-with-cells-and-stripes.md).

**Cause.** The check of all cells required that some cell had checked each slot, which finds a slot without an owner, but not one with two.

**Fix.** It first reads every leader's slots, with the function that `status` uses, and reports the problem `several-owners`. A slot that moves between two reads appears in both cells,
so only those count that are shared in 3 consecutive surveys. The keys are still checked in both cells.

**Test.** `TestFsckReportsSlotsWithSeveralOwners`.
