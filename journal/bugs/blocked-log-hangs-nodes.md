# A blocked log stopped coordinators and volumes

It continues [blocked-log-hangs-gateway.md](blocked-log-hangs-gateway.md).

**Found by** a review of that fix, and by independent testing of 270f05e4. Both wrote their records directly, so a node whose standard error was a
full pipe stopped at its next record, such as that of an election. A gateway's change of readiness did the same to the refresh of its access keys.

**Fix.** Every node's log passes through a bounded buffer. A caller waits up to 100 ms for its record, so that the records before a crash
are normally written, and nobody waits while an earlier record is overdue.

**Test.** `TestCoordinatorsAndVolumesWithABlockedLogServeRequests`, and `TestSyncWriter*` in `logging`.

**Cost.** Behind a blocked reader, records beyond 8 MiB are dropped, and a stop takes 2 s longer.
