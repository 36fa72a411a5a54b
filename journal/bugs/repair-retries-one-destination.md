# One volume that could not take copies blocked repair

Found by independent testing of dc80f07. Beside a volume that reached no other, 51 of 400 chunks stayed on one replica.

## Cause

The ranking is deterministic, so every pass chose the same destination.

## Fix

A failed copy is tried on up to 4 volumes, and leaves a failure domain after 2. If another volume then succeeds, the
sources were not at fault, and all copies avoid the failed ones for a minute. Queued copies are planned again, so they
do not each wait for a timeout.

## Test

`regressions.TestRepairAvoidsADestinationThatReachesNoSource`.

## Cost

A chunk whose sources are all bad costs 4 attempts per pass. A copy may share a failure domain until the avoided volume
works again.
