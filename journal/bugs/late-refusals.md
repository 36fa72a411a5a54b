# Requests failed much later than 5 s

Found by independent testing of dc80f07. Earlier reviews found the case of the get.

## Symptom

With one of 3 volumes down, 16 concurrent DeleteObjects failed after up to 57 s. A put that reached 2 of 3 volumes
failed after 13 s, and a get whose client was cut off after its lookup after 7 s.

## Cause

Timeouts ran one after another: those of the deletes in an access key's queue, a dial for each of 8 transactions, and a
read followed by a lookup.

## Fix

- A queued bulk delete fails if another has timed out during its wait.
- After 3.5 s, a put no longer waits for a volume whose connection has already failed and which the leader cannot
  replace.
- The lookup after a failed read gets the rest of the 5 s, and at least the time of an election.

## Test

`TestQueuedBulkDeletesShareOneTimeout`, `TestPutFailsInTimeIfItReachesTwoOfThreeVolumes` and
`TestGetFailsInTimeIfItsClientIsCutOffAfterTheLookup`.

## Cost

Requests that would have outlasted a short outage fail.

The first fix for puts also ended one whose client had been cut off for 4 s, so `regressions.TestKeyChangesBetweenTheTransactionsOfAWrite`
failed. A put without any vote now waits for 5 s, and goes on once votes return.
