# Previews of drains, maintenance and replacements were false

Found by independent testing of dc80f07. A drain without `--force` stopped all puts, because one of the 3 remaining
volumes was full. Maintenance said "Puts continue" although it stopped most witnesses while a coordinator was down.
Replacing a coordinator by an existing voter promised 3 members and left 2.

## Cause

Each preview had its own, shorter list of conditions. The drain added up free space across volumes, and the replacement
counted every new address.

## Fix

The drain and the maintenance preview apply the test for space that placement uses, for a put of 400 KiB. The latter
also checks the coordinators' disks, and the witnesses' majority while a voter does not answer (R17). A replacement
counts only addresses that do not vote yet, so an interrupted one can still be repeated.

## Tests

`regressions.TestDrainIsRefusedIfTheThirdRemainingVolumeIsFull`,
`regressions.TestMaintenancePreviewCountsTheWitnessesWhileAVoterIsDown` and `health.TestReplacementByAVoterAddsNone`.

## Cost

None.
