# A key appeared after `zalstore rm` had succeeded

Found by independent testing of dc80f07. After an interrupted put and a successful `rm`, 43 of 150 keys existed.

## Cause

`rm` sends `IfMatch: "*"` to learn whether the key existed, and reported the refusal as a success. A refused delete
aborts no earlier transaction (R4), so the leader committed the put a second later.

## Fix

After that refusal, `rm` deletes a version that does not exist, which aborts the earlier transactions, and then repeats
its delete. An unconditional delete was rejected: it adds a marker for a mistyped key, and destroys a noncurrent null
version while versioning is suspended.

## Test

`TestAbandonedPutDoesNotUndoRemovalOfAnAbsentKey` in `cmd/zalstore`, at each cluster version.

## Cost

`rm` of an absent key takes 3 or 4 log entries instead of 1.
