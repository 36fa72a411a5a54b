# A gateway with a wrong clock stayed ready

Found by independent testing of dc80f07. A gateway whose clock was 8 hours ahead refused every signature and passed `/readyz`.

**Cause.** A gateway knew no other clock.

**Fix.** The reply to a gateway's report has the time that most coordinators' clocks have reached, so one wrong coordinator makes
no gateway unready. A gateway that is off by more than 15 minutes is not ready.

**Tests.** `TestGatewayMeasuresItsClockAgainstMostCoordinators` and `TestS3/TestGatewayWithAWrongClockIsNotReady`.

**Cost.** If most coordinators' clocks are wrong, no gateway is ready.
