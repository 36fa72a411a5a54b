# An interrupted `cell add` could not be repeated

Found before the release of cells. The repetition failed with `the new cluster is already cell 1 of a cluster`, and no setting could change until `cell reconcile` had run. Nothing was lost.

## Cause

The command resumes all cells concurrently. If only the new one had applied `ResumeSlots`, no other listed it, so the repetition began with `JoinCells`, which refuses a cell that has been resumed.

## Fix

The repetition skips that step for a cell that lists the home cell's cluster and has no rows of any slot.

The first fix required the home cell to be fenced instead. A review found that this was neither necessary nor sufficient. The failed command also advises `cell reconcile`, which ends the fence, and the new cell then had
to be wiped. And a fence says nothing about the new cell, which may own slots if the others were restored from before its addition.

## Test

`reconcile.TestAdditionCanBeRepeatedAfterOnlyTheNewCellHasTheList` and `reconcile.TestAdditionCanBeRepeatedAfterAReconciliationWithoutTheNewCell`.
