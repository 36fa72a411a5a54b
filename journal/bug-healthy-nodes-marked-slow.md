# Healthy nodes are marked slow under load

Found by earlier reviews and checks. It is open.

## Symptom

In [the runs on separate machines](runs/sick-nodes.md), one volume was marked slow at 85% load without a fault, and up to
5 nodes while all disks had the same limit. Those runs precede the present limits for votes. With these, a simulated cluster
still marked a volume when all syncs had one exponential distribution with a mean of 100 ms.

## Cause

R22 compares each volume's late votes with the median for 3 s. Votes share their syncs, so that period holds few
independent samples of a saturated disk, and chance can exceed the limit. The marks at 85% load were not reproduced.

## Fix

None was attempted.

## Test

`liveness.TestNoVolumeIsSlowAmongEquallySaturatedDisks` is expected to fail.
