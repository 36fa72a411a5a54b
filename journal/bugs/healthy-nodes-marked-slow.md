# Healthy nodes are marked slow under load

Found by earlier reviews and checks.

## Symptom

In [the runs on separate machines](../runs/sick-nodes.md), one volume was marked slow at 85% load without a fault, and up to
5 nodes while all disks had the same limit. Those runs precede the present limits for votes. With these, a simulated cluster
still marked a volume when all syncs had one exponential distribution with a mean of 100 ms.

## Cause

R22 compares each volume's late votes with the median for 3 s. Votes share their syncs, so that period holds few
independent samples of a saturated disk, and chance can exceed the limit. The marks at 85% load were not reproduced.

## Failed attempts

A symptom had to last for 100 typical latencies, within 3 to 30 s. The typical latency is the median of the volumes' second votes,
or that of a majority of the coordinators. Of 50 random seeds, each simulated test below marked a node in 50 before, and in 0 after.

The first attempt used the coordinators' latency of the last second. One lucky second of the majority then shortened the
evidence to 3 s again, so the highest latency during the symptom counts.

That rule [delayed the avoidance of a slow node](slow-volume-avoided-late.md) for up to 30 s, and was undone. With an upper
bound of 5 s, which the guarantee allows, both tests fail. The bug is open.

## Tests

`liveness.TestNoVolumeIsSlowAmongEquallySaturatedDisks` and `liveness.TestNoCoordinatorIsSlowAmongEquallySaturatedDisks`
are expected to fail.
