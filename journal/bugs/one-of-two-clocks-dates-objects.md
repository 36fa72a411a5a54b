# The later of two known clocks dated objects

Found by earlier reviews and checks ([lifecycle.md](../lifecycle.md)), and again by independent testing of dc80f07. With one coordinator
down or removed and one clock a day ahead, objects were dated a day ahead. They did not expire, and `undelete --at` missed them.

**Cause.** Two wall clocks cannot say which of them is wrong, and the leader took the later one.

| option | verdict |
|---|---|
| Ask the volumes | Reverted earlier: they can share a wrong time server with one voter. |
| Store both bounds, and log a correction later | Not built. A date that a client has seen cannot be corrected, and it needs a new format. |
| Refuse writes while two clocks disagree | Right, but one wrong clock would fail a rolling restart. |
| **Ask the monotonic clocks, and refuse only if they cannot decide** | Chosen. |

**Fix.** Each member continues the last agreed time with its own monotonic clock, and reports that reference. A date needs a majority
of members, each by its wall clock or its reference (R27). The others return a member's last error to it after its restart. Volumes
take no part. Without such a majority the leader refuses every command that stores a date. If it had accepted some, it first ends its
term, which drops them.

**Test.** `regressions.TestOneOfTwoReachableClocksDatesNoObject`, `TestWritesAreRefusedWhileNoMajoritySupportsADate` and
`TestUnsynchronizedClocksAllowARollingRestart`, each beside the simulation's clock jumps.

**Cost.** Puts and deletes are refused if a coordinator is down, the other clocks differ by over 1 s, and the references are lost, as
after a cold start. Gets and repair continue. Two clocks within the tolerance still date by the later one. Dates that an earlier
release stored too late are not corrected.
