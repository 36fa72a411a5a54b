# A drain could begin at the previous repair rate

Found by repeating `TestDrainAndRemoveVolume`.

**Symptom.** The rate was lowered and a volume drained. The status counted 8 of its 29 copies. No replica was lost.

**Cause.** One loop polls for work and another for changed settings. If the first ran first, the pass began with the previous throttle, and
the second then cancelled it. Copies that committed nevertheless were not counted as copied.

**Fix.** The settings are also compared before each pass of a scan job.

**Test.** `TestDrainBeginsAtTheRateThatWasJustSet`. It depends on the order of two goroutines: 2 of 80 subtests failed without the fix, and 0 of
240 with it. `TestNoPassBeginsUnderOutdatedSettings` changes the rate between two polls, and always fails without the fix.
