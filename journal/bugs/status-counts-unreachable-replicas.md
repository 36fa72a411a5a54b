# `status` counted replicas on unreachable volumes as readable

Found by earlier reviews and checks. With 3 volumes that sent heartbeats but could not be dialled, a get failed while `status`
reported no unreadable chunk.

## Cause

The counts of chunks depended only on heartbeats.

## Fix

A volume that fails two of the leader's probes counts as unreadable, until it answers or stores a put. It is probed again
every second for most of the time, so the counts recover soon. The leader's first probe can take 30 s, and its route may
differ. `status` therefore marks the counts as incomplete if they lack a volume that does not answer `status` itself.

## Test

`regressions.TestStatusCountsChunksOnUnreachableVolumesAsUnreadable`.

## Cost

If only the leader cannot reach a volume, and no put shows that, the counts are too pessimistic. Repair does not use them.
