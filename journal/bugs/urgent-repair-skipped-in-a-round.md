# Repair could begin with the less urgent job

Found by `TestRepairCopiesSingleReplicasFirstAndSurvivesLeaderChange`, which failed in 1 of 200 runs.

**Symptom.** After the loss of 2 volumes, chunks with 2 readable replicas were copied before those with 1.

**Cause.** Each round asks the jobs for work, most urgent first. If a volume was declared lost between two of these calls, the job for
lost volumes saw it first, and the job for last replicas could interrupt that pass only after 10 s. Both loops tick at the same
instants. With a pause of 30 ms before each call, 10 of 12 runs failed.

**Fix.** Before a pass starts, the jobs that the round has just skipped are asked again, and the round ends if one has a new volume. With
the same pause, 0 of 12 runs failed. The cost is one poll interval of 250 ms in that case.

**Test.** `TestUrgentJobRunsFirstIfAVolumeIsLostDuringARound`.
