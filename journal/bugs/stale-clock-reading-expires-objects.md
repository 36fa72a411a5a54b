# A paused voter's last clock reading counted for the whole term

Found by independent testing of dc80f07. A follower was paused while its clock was a year ahead. 30 s later another clock was
wrong, the two formed a majority, and a rule deleted 50 of 50 new photos.

**Cause.** Readings were dropped only at the start of a term.

**Fix.** A reading counts for 1 s (R27). Its arrival does not show its age, because a partition can delay it, so it must answer a
probe of the last 5 s. The probe is the context of a Raft heartbeat, which earlier releases return too. Two clocks that are wrong
within one second still overlap, so a step of the majority's time must last 3 s before a rule uses it.

**Test.** `regressions.TestClocksThatAreWrongOneAfterAnotherExpireNothing`, `clocks.TestDelayedReadingIsNeitherBehindNorRecent`.

**Cost.** Rules pause for 3 s after most clocks step. A leader without recent readings of a majority logs nothing until it has them.
