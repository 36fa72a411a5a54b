# Writes over a slow link were cancelled by changes of their route

Found by `TestDeletesOfAnAdmittedRequestAreNotRefused`, which failed in 2 of 400 runs.

**Symptom.** With a round trip of 900 ms to the coordinators, deletes ended with an unknown outcome and "leader was replaced before it
replied", although there was no election.

**Cause.** A leader is silent once a poll has been unanswered for 500 ms, so over such a link it is silent at the end of every poll. A
relayed view that arrived then made the router choose a follower, which cancels the pending attempts. The leader's next answer restored the
direct route, and the cycle could repeat in each round trip. In the test, the view arrived at the instant at which the silence began,
so the order of two timers decided. The code is the same in dc80f07; the log records of deletes, our first suspect, play no part.

**Fix.** A relayed view counts only if the leader has been silent from its request until its arrival. An unreachable leader is
relayed as early as before. In a cluster inside one process, with 2 ms between the coordinators and five round trips from 719 to
1,499 ms, 39 of 50 deletes failed before the fix and none after it.

**Tests.** `TestCallsOverASlowLinkStayWithTheLeader` and `TestCallToAnUnreachableLeaderIsRelayed`.
