# A cancelled drain resumed

Found by independent testing of 25e7191. `volume drain --cancel` succeeded for a volume whose address another disk had taken,
but the volume returned as draining.

**Cause.** The cancellation ignored lost volumes, so it kept the flag of [an earlier fix](address-swap-cancels-drain.md).

**Fix.** The cancellation is logged and clears the flag. The volume stays lost until it registers.

**Test.** `TestCancelledDrainOfLostVolumeDoesNotResume`.

**Cost.** None. The flag exists only from cluster version 2.
