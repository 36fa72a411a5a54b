# Copies beside lost or unreachable volumes left chunks only in maintenance

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

Independent testing of 4b00f39 found two more ways to an unreadable object during the planned stop.

A drain counted a replica on an unreachable volume as readable outside maintenance. It now uses the same knowledge as the preview.
Test: `TestDrainDoesNotCountAnUnreachableReplicaOutsideMaintenance`.

After repair had copied into maintenance because the rack outside was lost, nothing moved a replica back when that rack returned. The leader
now counts such copies, `status` reports them as a problem, and a job moves one replica of each such chunk once a volume outside is writable.
Test: `TestReplicaLeavesMaintenanceAfterTheLostVolumeOutsideReturns`.

A scan by every new leader was rejected, because it would also move the chunks of each forced maintenance. So was
waiting with the repair, which would leave 2 replicas for up to 7 days. The cost is one scan, and the move of any other chunk that is only in maintenance.

The count was at first only in memory. After a restart of the coordinators between the copies and the return, `status` exited with 0 and 48 of 48
gets failed again. From cluster version 2 the leader logs the count in `RepairSettings`, at most 4 times per second, and its successor starts from it.
Copies therefore restart only when the logged rate changes, not on every change of those settings.
Tests: `TestChunksLeaveMaintenanceAfterALeaderRestart` and `TestChunksLeaveMaintenanceAfterAFailover`.

**Still open.** Cluster version 1 cannot log the count (`TestChunksLeaveMaintenanceAfterAFailoverAtClusterVersion1`, expected to fail). The race at version 2 is in
[maintenance-count-lost-at-failover.md](maintenance-count-lost-at-failover.md).
