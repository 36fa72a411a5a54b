# Swapping two volumes' addresses cancelled a drain

Found by independent testing of dc80f07. A draining volume and another restarted on each other's ports. The first was
then active and received puts.

## Cause

A registration makes the other volume at its address lost, and a lost volume that registers becomes active.

## Fix

From cluster version 2, a volume that becomes lost while it drains records that, and drains again when it returns.

## Test

`regressions.TestDrainContinuesAfterTwoVolumesSwapAddresses`. `TestAddressSwapCancelsDrainOnlyAtVersion1` is the counterexample for the
old rule.

## Cost

One field in such a volume's row.
