# An old leader undid the fence of a restore

Found by independent testing of 4ac33b8. Coordinators that were paused during `restore` resumed while the 5 witnesses of 10 volumes
were down. They kept acknowledging puts after those witnesses had returned, and after a restart.

**Cause.** The leader replaced the silent witnesses, and so enrolled the other fenced volumes in the old cluster again.

**Fix.** While most witnesses are silent or belong to another cluster, the leader first reads the registers of the candidates. It enrolls
nothing if one of those or of the witnesses belongs to another cluster, unless `coordinator resume` is in force. It therefore stops
once most witnesses are back. [Until then it answers reads](bug-paused-coordinators-write-after-fence.md).

**Failed attempt.** The first fix still sent enrollments to the silent witnesses, which a healed link then delivered. The leader now
enrolls only registers that it has read.

**Incomplete fix.** Writing `spec/fence` showed that the read and the enrollments are separate steps. While a witness is silent, they are 0.5 s
apart, every 5 s. Coordinators that were paused there undid the fence when they resumed, in 2 of 17 runs with separate processes. These
enrollments now fail at a register of another cluster. Only the [enrollment of volumes that report a fence](bug-failed-restore-blocks-witnesses.md)
takes such a register. So the same pause would have to fall into the second after a failed restore, and span a successful one.

**Tests.** `TestFencedLeaderWithoutWitnessesDoesNotUndoFence`, `TestRenewalOfRegistersKeepsFence` and `spec/fence`.

**Cost.** A failed restore [blocked the replacement of witnesses](bug-failed-restore-blocks-witnesses.md).
