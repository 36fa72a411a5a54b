# A cancelled drain delays a replaced disk's repair

Found by independent testing of fe2d984. The repair took 363 s instead of 60 s.

**Cause.** The drain makes the lost volume draining, and the cancellation makes it active.

**Open.** An attempt made the leader log the lost state at the cancellation. The state machine refuses that transition, so
a fix needs a change to `Apply`.

**Test.** `TestReplacedDiskIsLostAfterCancelledDrain` is expected to fail.
