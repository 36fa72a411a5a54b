# A blocked log left a gateway's requests without a response

**Found by** independent testing of 2bef558.

**Symptom.** While the log's reader was paused, 10 DeleteObjects per second made about 20 of 100 completions time out.

**Cause.** Each delete held one of its access key's 16 XML slots while it [waited 2 s for the log](bug-log-omits-deletes.md). Other
requests were then refused, and the warning about a refusal was a blocking write before the response.

**Fix.** A gateway's warnings use the request log's writer, which never blocks. Once a delete has timed out, further ones wait only
20 ms until the output accepts data again. All 100 completions then succeeded.

**Test.** `TestGatewayWithABlockedLogReportsServerErrors` and `TestWriteThroughFailsFastWhileAnEarlierWriteIsOverdue`.

**Cost.** A kill or a backlog can drop a gateway's warnings, as it does records of requests.

## Coordinators and volumes

**Found by** a review of that fix, and by independent testing of 270f05e4. Both wrote their records directly, so a node whose standard error was a
full pipe stopped at its next record, such as that of an election. A gateway's change of readiness did the same to the refresh of its access keys.

**Fix.** Every node's log passes through a bounded buffer. A caller waits up to 100 ms for its record, so that the records before a crash
are normally written, and nobody waits while an earlier record is overdue.

**Test.** `TestCoordinatorsAndVolumesWithABlockedLogServeRequests`, and `TestSyncWriter*` in `logging`.

**Cost.** Behind a blocked reader, records beyond 8 MiB are dropped, and a stop takes 2 s longer.

## A node that has failed

**Found by** a review of that fix. The node waited to print its last error, so its supervisor never restarted it.

**Fix.** It exits after 5 s. Other commands still wait, because their reader may be a pager. **Test.** `TestFailedNodeWithABlockedLogExits`.

**Cost.** That error is then lost. The Go runtime prints a panic itself, without a timeout.
