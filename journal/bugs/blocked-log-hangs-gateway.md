# A blocked log left a gateway's requests without a response

**Found by** independent testing of 2bef558.

**Symptom.** While the log's reader was paused, 10 DeleteObjects per second made about 20 of 100 completions time out.

**Cause.** Each delete held one of its access key's 16 XML slots while it [waited 2 s for the log](log-omits-deletes.md). Other
requests were then refused, and the warning about a refusal was a blocking write before the response.

**Fix.** A gateway's warnings use the request log's writer, which never blocks. Once a delete has timed out, further ones wait only
20 ms until the output accepts data again. All 100 completions then succeeded.

**Test.** `TestGatewayWithABlockedLogReportsServerErrors` and `TestWriteThroughFailsFastWhileAnEarlierWriteIsOverdue`.

**Cost.** A kill or a backlog can drop a gateway's warnings, as it does records of requests.

## Later bugs

- [A blocked log stopped coordinators and volumes](blocked-log-hangs-nodes.md)
- [A failed node with a blocked log never exited](failed-node-waits-for-blocked-log.md)
