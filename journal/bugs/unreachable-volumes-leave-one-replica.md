# Unreachable volumes left chunks with one replica

Found by independent testing of 2af64ad. With 3 of 8 volumes unreachable, about 50 of 200 chunks had one reachable
replica, and none was copied.

## Cause

Their repair waits in a mass outage, and the job for last replicas took them for readable.

## Fix

A further job copies the chunks with one reachable replica. The counts of chunks in `status` had
[the same mistake](status-counts-unreachable-replicas.md).

## Test

`regressions.TestLastReachableReplicasAreCopiedWhileManyVolumesAreUnreachable`.

## Cost

Repeated scans while several such volumes can share a chunk.
