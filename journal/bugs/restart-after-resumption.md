# A restart right after `coordinator resume` stopped the cluster again

**Found by** independent testing of 073afa6. Nothing was lost, and a second `coordinator resume` ended the outage.

**Cause.** `ResumeService` returned before the leader had replaced the dead witnesses, which took `WitnessDownTimeout` (30 s). The waiver lives
in memory, so a restarted survivor could not join without most witnesses.

**Fix.** Both options of the first analysis were needed. A leader with a waiver replaces the witnesses that are down at once, and the command
waits until every survivor reaches most of the witnesses in its own log. The wait alone would have kept the 30 s, with the operator watching.
The replacement alone would have left a race with the command's return.

**Limit.** One volume cannot be a majority of any set. The command then resumes service, and warns that a restart needs it again.

**Tests.** `TestSurvivorRestartsRightAfterResumption`, which was an expected failure, and
`TestResumptionReportsThatOneVolumeCannotReplaceTheWitnesses`.

**Cost.** The command waits for one more change of the configuration, and for at most 20 s.
