# Repair and drains moved the last outside replica into maintenance

It continues [maintenance-takes-all-replicas.md](maintenance-takes-all-replicas.md).

A review found that copies still used a volume in maintenance if no other was writable at that moment, and that a copy in progress
could commit after the count. In tests, all 5 chunks were unreadable during the planned stop.

The drain of a running volume now waits instead. So does a repair, unless the chunk has one readable replica or no volume outside
maintenance has space. The leader checks again before it commits a copy. The cost is that such a drain lasts until the maintenance ends,
and that such a chunk keeps 2 replicas while the other volumes are down.

Tests: `TestDrainKeepsAReplicaOutsideMaintenance`, `TestRepairWaitsForAVolumeOutsideMaintenance`,
`TestRepairUsesVolumesInMaintenanceIfThereIsNoOther` and `TestCopyFromBeforeAMaintenanceKeepsAReplicaOutsideIt`.
