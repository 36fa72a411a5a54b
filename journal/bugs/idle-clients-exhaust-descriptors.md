# Idle clients left a gateway no descriptor for its volumes

Found by independent testing of dc80f07, with a limit of 128 descriptors. The gateway stayed ready.

**Cause.** It kept 1/8 of its descriptors, however many volumes it had.

**Fix.** The limit of S3 connections leaves 7 descriptors for each known volume and 80 more, up to 3/4 of all.

**Test.** `TestLoweredLimitEvictsAnIdleConnection`.

**Cost.** A gateway with few descriptors accepts fewer connections.
