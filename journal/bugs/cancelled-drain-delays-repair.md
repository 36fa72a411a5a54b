# A cancelled drain delays a replaced disk's repair

Found by independent testing of fe2d984. The repair took 363 s instead of 60 s.

**Cause.** The drain makes the lost volume draining, and the cancellation makes it active.

**Failed attempt.** The leader logged the lost state at the cancellation. The state machine refuses that transition.

**Fix.** The leader declares an active volume lost at once if it is down and a live volume has its address. It checks that after a
cancellation and every 250 ms, so a change of the leader between the two commands does no harm. `Apply` is unchanged.

**Test.** `TestReplacedDiskIsLostAfterCancelledDrain`.

**Cost.** One more log entry. A lost volume without a successor is still down after the cancellation, until its timeout ends again.
