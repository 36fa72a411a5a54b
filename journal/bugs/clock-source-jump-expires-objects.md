# A jump of the leader's clock source expired new objects

Found by independent testing of dc80f07. The leader's wall and monotonic clocks jumped 40 days together, and a rule of 30 days
deleted 50 of 50 new photos.

**Cause.** The leader kept each follower's clock as an offset from its own monotonic clock, so one jump moved all three.

**Fix.** Expiry uses only values that a majority has reported within the last second, and never extrapolates them (R27,
`consensus/clocks`).

**Test.** `regressions.TestJumpsOfTheLeadersClockSourceExpireNothing`. `simulation.TestClockJumpsDuringRandomFaults` failed on 5 of 7
seeds with the old rule, and passed 25 of 25 with the new one. Timers do not jump in either; the case was also rerun on real processes.

**Cost.** The confirmed time lags by one heartbeat.
