# The log omitted deletes

**Found by** earlier reviews and checks.

**Symptom.** Behind a slow reader or after a kill, a delete had taken effect without any record.

**Cause.** Records were written after the request, from a bounded buffer.

**Fix.** A gateway, or the leader for the Go client, writes a `delete begins` record and waits for its output before the delete runs.
After 2 s it refuses the delete. Waiting for the record of the result would have left the time between the commit and that record.

**Test.** `TestEveryDeleteIsLoggedBeforeItReturns`, `TestS3/TestDeleteThatCannotBeLoggedHasNoEffect` and
`TestWriteThroughSucceedsOnlyOnceTheOutputHasTheRecord`.

**Cost.** One more record and up to one system call per delete. A blocked log stops its node's deletes.

[Expiries](log-omits-expiries.md) were fixed later.

**What is open.** An error of the output does not stop a delete, because a full disk would prevent the deletes that free it, which the
guarantees require to work. `TestWriteThroughFailsIfTheOutputIsClosed` is expected to fail.
