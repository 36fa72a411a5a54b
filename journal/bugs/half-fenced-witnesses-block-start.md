# Coordinators do not start after a failed restore has fenced half of the witnesses

Found by independent testing of dff22978, with 2 of 4 and 3 of 6 witnesses. `coordinator resume` restored service without a loss.

**Cause.** A starting coordinator needed more than half of the witnesses to be unfenced, once any was fenced.

**Fix.** Half suffice if they are at least 3 and have their logged registers, and the other half answer as fenced. A successful restore fences more
than half, so it would take 3 witnesses that were missed or have old disks to imitate that.

**Open.** With 4 witnesses, a successful restore followed by 2 old disks leaves the same registers as a failed one, and is within the fault bound.
No rule that reads these registers is right for both, as `WITH_ANY_HALF` in `spec/halffence` shows. Registers that record the completion of a
restore could tell them apart. That change of format was not tried.

**Tests.** `TestCoordinatorsStartAfterFailedFenceOfThreeOfSixWitnesses`, which fails with the old logic, `TestEmptyDiskDoesNotProveThatFenceHasFailed`
and `TestTwoOldDisksOfFourWitnessesDoNotUndoFence`. `TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses` is expected to fail.

**Cost.** A restore that has missed 2 of 6 witnesses no longer survives an old disk on a third.
