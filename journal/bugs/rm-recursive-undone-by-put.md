# A key appeared after its prefix had been deleted

Found by independent testing of 2af64ad. After a killed put and a successful `rm --recursive`, 24 of 100 keys existed,
and 33 with `--all-versions`.

## Cause

A prepared put is in no listing, and the leader commits it a second later.

## Fix

Both first wait until the puts below the prefix that precede them are decided. Aborting those was rejected, because
their senders may be alive.

## Test

`TestAbandonedPutDoesNotUndoRemovalOfAPrefix` in `cmd/zalstore`.

## Cost

One log entry, which flushes delayed Prepares, one query, and the duration of the slowest such put.
