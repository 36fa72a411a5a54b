# A cell that was declared lost served its old slots after a restart

Found before the release of cells. Until it reached another cell, it returned overwritten versions and acknowledged puts that the slots' owner never got.

## Cause

A cell served unless another had told it that it was lost.

## Fix

It serves only with a [cell lease](../cell-lease.md), which it loses when all of its coordinators stop. That entry has the options and the cost.

## Test

`reconcile.TestRestartedLostCellsServeNothing`, `reconcile.TestCellThatStartsDuringThePreviewIsNotLeftOut` and `spec/celllease`.
