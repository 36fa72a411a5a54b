# Repair keeps waiting for some slow destinations

Found by reviews of [an earlier fix](repair-livelock-on-slow-link.md), and by rerunning its tester's script on 073afa6. It is still open. A copy that has
timed out once waits for its next destination, even if that is slow too. A destination whose copies each end within 15 s is never avoided: with one link of
10 Mbit/s, repair was unfinished after 120 s in 2 of 5 runs, and took 29 to 35 s in the others.

**Cause.** The leader cannot tell a slow destination from a slow source, and suspects a volume only after a timeout.

**Failed attempt.** The leader remembered which sources had recently been fast, and blamed the destination of their slow copies. That was built together with
[smaller reads](repair-stalls-under-one-megabit.md). Both tests below passed, but a repair of a single chunk still waited, and the case of a volume that is
slow in both directions failed in 2 of 4 runs on real processes, against 0 of 3 before. The cause of that was not found, so both changes were dropped.

**Tests.** `TestDrainAvoidsASecondSlowDestination` and `TestLaterDrainAvoidsASlowDestinationThatMeetsTheTimeout` are expected to fail.
