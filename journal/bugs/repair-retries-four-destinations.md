# Four volumes that could not take copies blocked all repair

Found by independent testing of 2af64ad. With 2 such racks of 2 volumes, 200 of 200 chunks stayed on 2 replicas.

## Cause

The [4 attempts](repair-retries-one-destination.md) went to the same volumes in every pass, because only a success
elsewhere made one suspect.

## Fix

All 4 are suspected if the chunk has a source that is not known to be damaged.

## Test

`regressions.TestRepairAvoidsTwoRacksThatReachNoSource`.

## Cost

A source that fails without being damaged demotes 4 healthy volumes for a minute.
