# A fenced leader accepted an operator's changes

Found by a review of [the fence of paused coordinators](paused-coordinators-write-after-fence.md). A leader that was cut off from the
witnesses during a restore accepted a repair rate, a data key and a drain, which the restored cluster lacked.

**Cause.** Only clients' mutations waited for an unfenced volume.

**Fix.** The repair rate, the root and data keys, drains, removals, dismissals and the raise wait for the same round. Maintenance, the record of
a backup and changes of coordinators do not, because an operator needs them while no volume runs. Neither does a root key that a refused volume needs.

**Tests.** `TestFencedLeaderWithoutWitnessesChangesNoSetting`, which fails with the old logic, and
`TestOperatorManagesCoordinatorsAndMaintenanceWithoutVolumes`.

**Cost.** These commands are refused while no volume answers.
