# A restart right after `coordinator resume` stops the cluster again (open)

**Found by** independent testing of 073afa6. Nothing is lost, and a second `coordinator resume` ends the outage.

**Cause.** `ResumeService` returns before the leader replaces the dead witnesses, which takes `WitnessDownTimeout` (30 s) and 3 live
volumes. A restarted survivor cannot join without most witnesses.

**Not attempted,** for lack of time. Either the command waits for the new set, or the leader replaces a dead majority at once.

**Test.** `TestSurvivorRestartsRightAfterResumption` is expected to fail.
