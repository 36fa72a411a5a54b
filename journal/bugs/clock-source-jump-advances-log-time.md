# A jump of the leader's monotonic clock advanced log time

Found by independent testing of dc80f07. After a jump of 16 minutes, retries deleted a newer photo and restored a deleted key. One of
25 hours ended open uploads, feed events and the deletion grace.

**Cause.** Log time was the leader's monotonic clock, without a bound. Outcomes, leases, feeds, the grace and maintenance all use it.

**Fix.** Each voter's readings earn the leader as much log time as that voter saw pass, up to 2 s in advance, and log time needs a
majority's (R27). The limit on the advance keeps one member's jump from confirming another's later. A cap on each step alone was
rejected by reasoning, because a clock that runs fast passes it. Downtime and keepalive timeouts already counted ticks.

Deadlines (R5) need log time to run while reads are served. It stops only after 2 s without a majority, when the leader steps down.

**Test.** `regressions.TestJumpOfTheLeadersClockSourceForgetsNothing`, `clocks.TestElapsedTimeFollowsTheMajoritysRate`,
`simulation.TestClockJumpsDuringRandomFaults`.

**Cost.** A jump still shortens durations by up to 2 s. A pause of most coordinators counts as time without a leader.
