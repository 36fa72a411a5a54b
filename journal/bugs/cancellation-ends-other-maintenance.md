# A cancelled maintenance ended another one

Found by independent testing of 4ac33b8. The other maintenance had begun during the prompt.

**Cause.** The cancellation restored durations that were read before the prompt.

**Fix.** They were first read after it. [Now nothing is restored](overlapping-maintenance-commands.md).

**Test.** `TestCancelledMaintenanceKeepsOneThatBeganDuringItsPrompt`.

**Cost.** One status request.
