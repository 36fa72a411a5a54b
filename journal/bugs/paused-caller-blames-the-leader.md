# A paused gateway took its own pause for the leader's silence

**Found by** independent testing of dc80f07.

**Symptom.** After a pause of 4 s, a gateway or Go client failed its pending requests with "no leader answered within 3.5s".

**Cause.** The timeouts of calls to the leader, and of hedged reads, used the monotonic clock, which runs during a pause.

**Fix.** Both wait in short steps, and measure with `async.Stopwatch`, which omits the excess of a step that ends over 1 s late.
A write's logged deadline is unchanged. Independent testing of that fix still saw failures in 1 of 8 runs. The gateway's download of
its access keys had a timeout of the same kind, and now begins again after a pause (`gateway.TestPauseOfTheGatewayFailsNoRefreshOfItsKeys`).

**Tests.** `routing.TestPauseOfTheCallerIsNoSilenceOfTheLeader` and `retry.TestPauseOfTheCallerIsNoSilenceOfItsTargets`. The
original case holds. `TestKillTwoOfThreeCoordinatorsAndRestartOne` once failed with the same message on 2 loaded cores. That has not
been reproduced, so it is not known whether this was its cause.

**Cost.** A delayed call wakes every 250 ms.
