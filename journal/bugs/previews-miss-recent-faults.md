# Previews missed an unwritable volume and a voter that had just stopped

Found by independent testing of 2af64ad. A drain beside a volume with deleted files stopped all puts. Within 3 s of a
coordinator's stop, maintenance still said "Puts continue".

## Cause

The drain tested liveness and space instead of writability. Raft counts a voter as responsive for a while after its last
reply.

## Fix

The drain uses placement's own test. If the witnesses would lack a majority, the maintenance preview calls every voter.

## Tests

`regressions.TestDrainIsRefusedIfTheThirdRemainingVolumeIsNotWritable` and
`regressions.TestMaintenancePreviewCountsTheWitnessesWhileAVoterIsDown`.

## Cost

None.
