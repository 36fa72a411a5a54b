# The loss of a rack and one more volume was never repaired

**Symptom.** 5 of 12 nearly empty volumes in 3 racks are destroyed: one rack and one more. Every chunk gets a second replica, but none gets
a third until an operator drains the volumes.

**Cause.** While over a third of the volumes are down, repair expects them back and does not fill the others. That had no time limit, and
with 3 racks one rack is already a third.

**Fix.** A lost volume that has been down for 6 lost timeouts, 30 minutes by default, no longer counts as down and is repaired. That applies only
while the writable volumes can take the replicas of all lost and draining ones below the limit for copies, and span 2 failure domains.
Volumes in maintenance are still expected back. Every coordinator measures the time, so an election does not restart it.

| Option | Result |
|---|---|
| A timeout without the check of space | By reasoning, it fills every volume to 90%, repairs only a part, and leaves little space for puts. |
| A threshold of one half | It would copy a third of the cluster 5 minutes after a power failure, and the loss of more would still never be repaired. |
| Only stop counting overdue volumes as down | The first version. A repaired volume leaves the total, so a rack in maintenance became 4 of 11, and a mass outage again. An overdue volume is now never deferred. |
| Log the start of the outage | It needs a new cluster version, and gains only after a restart of the coordinator that leads next. |
| The same timeout for volumes that the leader cannot dial | Not done. They send heartbeats, so their replicas exist, and chunks with one reachable replica are copied already. |

The factor of 6 was chosen, not measured. It should outlast the restart of a rack.

**Tests.** `TestLossOfRackAndVolumeIsRepairedAfterSixLostTimeouts`, `TestMassOutageLastsUntilItsRepairFits` and
`TestVolumesThatFailDuringMaintenanceOfRackAreRepairedAlone` fail without the fix. `TestMassOutageLastsWhileOneRackRemains` guards its limit.

**Cost.** If the volumes return after all, the copies were needless, and repair moves replicas back to separate the failure domains.
`volume maintenance` prevents that. A coordinator's restart begins the 6 timeouts again for that coordinator.
