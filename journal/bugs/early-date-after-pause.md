# A reference that omitted a pause dated an object too early

Found by independent testing of 6513e20, which introduced it ([the references](one-of-two-clocks-dates-objects.md)). One
coordinator was down and another's clock was an hour behind. After a pause of 40 s of both and a restart of that one, a put was dated
40 s early, and a rule of 40 s deleted it within 5 s.

**Cause.** A member with right clocks could support a wrong time, and one wrong member then completed the majority.

- After a step of its monotonic clock, a member supported two times: one for a pause, and one for a jump.
- A follower took the leader's time from any message, however long that had been delayed. We found this while fixing the first case.
  In a test, 3 s of delay dated an object 2 s early.

| option | verdict |
|---|---|
| Return both references to a restarted member | Rejected by reasoning. It leaves the case in which both members are paused and one's clocks stand still. |
| **One reference, which includes every step forward** | Chosen. |

That case gives the same readings as a jump of the other member's clock source, with the opposite right date. No rule can date both.

**Fix.** A member has one reference. A follower takes the leader's time only if it equals its own wall clock plus the offset that the
leader has measured, within 0.5 s.

**Test.** `regressions.TestPauseAndRestartWithOneWrongClockMisdateNothing`, `TestDelayedHeartbeatsWithOneWrongClockMisdateNothing` and
`TestStepOfOneOfTwoClockSourcesRefusesWrites`. `TestOneOfTwoReachableClocksDatesNoObject` required a date after a jump forward of both
clocks of one member. It now steps only the wall clock forward.

**Cost.** If a monotonic clock jumps along with its wall clock while another coordinator is down, puts and deletes are refused until
the wall clock is corrected or that coordinator returns.
