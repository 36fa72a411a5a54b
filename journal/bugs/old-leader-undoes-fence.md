# An old leader undid the fence of a restore

Found by independent testing of 4ac33b8. Coordinators that were paused during `restore` resumed while the 5 witnesses of 10 volumes
were down. They kept acknowledging puts after those witnesses had returned, and after a restart.

**Cause.** The leader replaced the silent witnesses, and so enrolled the other fenced volumes in the old cluster again.

**Fix.** While most witnesses are silent or belong to another cluster, the leader first reads the registers of the candidates. It enrolls
nothing if one of those or of the witnesses belongs to another cluster, unless `coordinator resume` is in force. It therefore stops
once most witnesses are back. [Until then it answers reads](paused-coordinators-write-after-fence.md).

**Failed attempt.** The first fix still sent enrollments to the silent witnesses, which a healed link then delivered. The leader now
enrolls only registers that it has read.

**Incomplete fix.** Writing `spec/fence` showed that the read and the enrollments are separate steps. While a witness is silent, they are 0.5 s
apart, every 5 s. Coordinators that were paused there undid the fence when they resumed, in 2 of 17 runs with separate processes. These
enrollments now fail at a register of another cluster. Only the [enrollment of volumes that report a fence](failed-restore-blocks-witnesses.md)
takes such a register.

**Last fix.** That enrollment had the same gap, after a failed restore and during a slow one. A register now has a nonce that changes at each
enrollment. The leader reads it before the witnesses, and its enrollment fails if it has changed. A restore enrolls every volume twice, and
succeeds only if no register's ID has changed in between, so its second pass invalidates every nonce that was read before the witnesses were
fenced. `spec/reenrollment` has a counterexample for each of the three parts. Comparing the cluster's ID instead would miss a restore in progress.
The volume must run this release, and [refuses a leader that does not](earlier-leader-undoes-fence.md).

**Tests.** `TestFencedLeaderWithoutWitnessesDoesNotUndoFence`, `TestRenewalOfRegistersKeepsFence`,
`TestEnrollmentOfFencedVolumeKeepsALaterFence`, `TestFenceCoversAVolumeThatTheOldLeaderEnrollsMeanwhile` and `spec/fence`.

**Cost.** A failed restore [blocked the replacement of witnesses](failed-restore-blocks-witnesses.md). A restore takes one more round of calls.
