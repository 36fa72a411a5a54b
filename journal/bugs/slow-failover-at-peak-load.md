# A failover at the peak load takes about 7 s

Found by the measurements in docs/performance.md, against the 1.5 s of docs/guarantees.md. Gets now [continue without a leader](../leaderless-gets.md), so
most of that backlog no longer arises on one machine. Separate machines have not been measured since, and the hedges remain.

**Cause.** The backlog of an election drains only at the coordinators' spare capacity. Clients also hedge their lookups while all coordinators are
equally late, which uses some of that capacity. How much of the 7 s that explains was not measured.

**Test.** `TestLookupsAreNotHedgedWhileAllCoordinatorsHaveABacklog` shows the hedges, and is expected to fail. The duration itself needs the peak load.
