# A completion with a lost part got 503 for ever

Found by independent testing of 2af64ad. All 3 disks of a part had been replaced by empty ones.

## Cause

Only damage marks made a part lost, and repair [no longer sets them](outage-marks-intact-replicas.md).

## Fix

A replica on a replaced disk counts as lost too.

## Test

`regressions.TestCompletionReportsAPartWhoseDisksWereReplaced`.

## Cost

None.
