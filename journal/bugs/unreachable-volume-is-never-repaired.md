# A volume that could not be dialled was never repaired

Found by earlier reviews and checks. A volume whose heartbeats arrived, but whose port did not answer, left its chunks
with 2 readable replicas until an operator acted.

## Cause

Only heartbeats decided whether a volume is lost. The leader's probe fed only a metric, because the fault may be the
leader's own.

## Fix

After failed probes for the lost timeout, the leader copies the volume's replicas elsewhere, except in maintenance or a
mass outage. A committed vote of the volume restarts that time, since it shows that clients reach it. The volume is not
declared lost, which its next registration would undo.

## Test

`regressions.TestReplicasOfAnUnreachableVolumeAreCopied`.

## Cost

A volume that gets no puts, and that only the leader cannot dial, is emptied needlessly.
