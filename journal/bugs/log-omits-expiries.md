# The log omitted expiries

Found by earlier reviews and checks. A slow reader or a kill left an expiry without any record.

**Cause.** An expiry was logged only after it had applied, into a bounded buffer.

**Fix.** The leader writes the record of [other deletes](log-omits-deletes.md) for each batch of candidates, and waits for the output. The first version
also put the kind and the rule into that record, which doubled the counts of `TestLifecycleCommandsEmptyAVersionedBucket`. Only the result has them now.

**Test.** `TestExpiryWaitsUntilTheLogHasItsRecord` fails on the old logic. It replaces a test that required the buffer itself to drop nothing, which no
bounded buffer that never blocks can do.

**Cost.** Each expiry has two records, and a blocked log delays expiry. The fix also [stopped expiry behind a slow reader](slow-log-reader-stops-expiry.md).
