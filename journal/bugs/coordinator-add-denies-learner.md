# `coordinator add` exited with "no effect" after it had added a learner

Found by independent testing of 72b98e85; dc80f07 has it too. [An earlier fix](exit-code-4-after-a-change.md) had missed this path. The majority was lost
while the new coordinator caught up.

**Cause.** The leader's refusal after it had stepped down looked like one before the change.

**Fix.** Once the command has sent its request, an unavailable cluster gives exit code 1 and says that the learner may have been added.

**Test.** `TestAdditionThatLosesTheMajorityDuringTheCatchUpDoesNotDenyItsEffect` failed on the old logic.

**Cost.** None.
