# Puts placed all replicas on volumes in maintenance

Found by independent testing of dc80f07. After a preview had said that every chunk stays readable, 6 of 800 further
photos had all replicas on the volumes that were then stopped.

## Cause

Placement ignored maintenance.

## Fix

A put or a repair keeps one replica outside maintenance unless no such volume can take it. Separation and rebalancing
wait instead.

## Test

`regressions.TestPutsAfterTheMaintenancePreviewStayReadable`.

## Cost

Such a chunk may span 2 failure domains instead of 3 for a while.

## Puts before the confirmation

A put between the preview and its confirmation could still get all replicas on those volumes. The command now counts again
once the maintenance is in force, and cancels it if a chunk would be unreadable. A preview first waits up to 2 s for the
writes that are in doubt on those volumes, and counts the remaining puts as unreadable. The cost is a second scan.

Tests: `regressions.TestMaintenanceCountsThePutsBeforeItsConfirmation` and `regressions.TestMaintenanceCountsAPutThatIsInDoubt`.

## Puts during an outage of the other volumes

Independent testing of 4ac33b8 paused or restarted all volumes outside the maintenance for 3 s. The 16 puts of that period got all
replicas in maintenance, nothing moved them, and they were unreadable during the planned stop.

A put now retries a volume outside maintenance on which it has failed, and is refused while none is writable, unless every volume
is in maintenance. Clients repeat such a put as in any other shortage of volumes. The cost is that puts fail during a longer outage of
all other volumes, or while those are full, until `--end`.

Test: `regressions.TestPutNeedsVolumeOutsideMaintenance`.

## Status hid the refusal

Independent testing of b8afbfe saw `accepts_puts: true` while that rule refused every put. Only the placement applied it. It is now
part of `CheckWritable`, which the status, the metric and the check of a drain call. If the volumes outside maintenance are full,
the refusal is 507.

Tests: `TestStatusReportsPutsThatMaintenanceRefuses`, `TestPutIsRefusedAsFullIfTheVolumesOutsideMaintenanceAreFull` and
`TestDrainIsRefusedIfMaintenanceWouldThenStopPuts`.

## Repair and drains

A review found that copies still used a volume in maintenance if no other was writable at that moment, and that a copy in progress
could commit after the count. In tests, all 5 chunks were unreadable during the planned stop.

The drain of a running volume now waits instead. So does a repair, unless the chunk has one readable replica or no volume outside
maintenance has space. The leader checks again before it commits a copy. The cost is that such a drain lasts until the maintenance ends,
and that such a chunk keeps 2 replicas while the other volumes are down.

Tests: `TestDrainKeepsAReplicaOutsideMaintenance`, `TestRepairWaitsForAVolumeOutsideMaintenance`,
`TestRepairUsesVolumesInMaintenanceIfThereIsNoOther` and `TestCopyFromBeforeAMaintenanceKeepsAReplicaOutsideIt`.

## Puts after the other volumes were lost

Independent testing of 6dda650 kept the other rack down beyond the lost timeout. Puts were then accepted, and were unreadable during the
planned stop, because only active volumes counted as outside. Every volume counts now, unless another disk has replaced it. The cost is
that a lost or drained volume must be removed, or put into maintenance too, before the others alone take puts, and that draining the last
volume outside needs `--force`.

Repair still copies into maintenance once every volume outside is lost. A third replica matters more than reads during the stop.

Test: `TestPutIsRefusedWhileTheVolumeOutsideMaintenanceIsLost`.

Independent testing of 4b00f39 found that a maintenance of all volumes then refused every put, because the command omitted the drained
and the empty lost ones. It now includes them if no other volume stays outside, and `--end` ends their maintenance. Ignoring them in the
leader was rejected: a lost rack also becomes empty, and may return. Test: `TestMaintenanceOfAllVolumesIncludesARetiredOne`.

## Copies into maintenance beside lost or unreachable volumes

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
[bug-maintenance-count-lost-at-failover.md](bug-maintenance-count-lost-at-failover.md).
