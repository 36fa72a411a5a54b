# Repair can stall on a link under 1 Mbit/s

Found by a review of [an earlier fix](repair-livelock-on-slow-link.md). It is still open.

**Cause.** One read of a copy fills the link's queue until the leader's connection times out, and the copy starts again.

**Failed attempt.** Reads shrank with the volume's window. At 0.5 Mbit/s with a deep queue, both chunks were then copied without a failure, where the old code copied
none; 0.1 Mbit/s still failed. The change was dropped with [the one beside it](slow-destination-is-not-avoided.md), because one of them made another case fail.

**Test.** `TestRepairOfALargeChunkEndsAtHalfAMegabitPerSecond` is expected to fail.
