# Coordinators do not start after a failed restore has fenced half of the witnesses

Found by independent testing of dff22978, with 2 of 4 and 3 of 6 witnesses. `coordinator resume` restored service without a loss.

**Cause.** A starting coordinator needs more than half of the witnesses to be unfenced, once any is fenced.

**Open.** No fix was tried. If half sufficed, one witness on an old disk could hide the fence of a successful restore, so that change
needs a model first.

**Test.** `TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses` is expected to fail.
