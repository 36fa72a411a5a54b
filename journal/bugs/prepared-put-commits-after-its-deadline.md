# A put took effect long after reads had found its key absent

Found by independent testing of dc80f07. A leader that could not commit answered 404 for 44 s, against the put's deadline of 15 s.
After an election the key appeared.

**Cause.** The put's `Prepare` was in the log, but its `Commit` arrived after the leader had stopped proposing, so no overdue entry
covered the key ([overdue-entries.md](../overdue-entries.md)). The next leader resumed at the last entry's log time, and committed the
put by its votes.

| option | verdict |
|---|---|
| Followers remember the leader's log time | Rejected. They can all restart. |
| Add the wall time since the last entry | Rejected. It would end leases after each outage. |
| A new leader aborts what it inherits | Rejected. Every failover would stage its puts again. |
| **While an entry is overdue, fail the reads of prepared keys too** | Chosen. |

The options were compared by reasoning.

**Test.** `regressions.TestPreparedPutIsNotContradictedAfterItsDeadline`.

**Cost.** While the leader has been unable to commit for over 5 s, keys with a put in doubt are unreadable.
