# A step of a volume's clock reported an overdue scrub

Found by earlier reviews and checks.

**Cause.** The age of a pass came from the wall clock alone, because it includes downtime.

**Fix.** The age is the lower of those by the wall clock and by the monotonic clock, and the stored start follows a step.

**Test.** `volume.TestStepOfTheWallClockMakesNoScrubPassOverdue`.

**Cost.** None. A step while the volume is down still counts as downtime.
