# A mirror with a full backlog deleted objects after a restore

Found by independent testing of dc80f07. With 10,000 pending deletes the mirror no longer read the feed. After a restore
of the source, it deleted 1,063 of 12,500 objects before it exited.

## Cause

A visit skipped its check if the key had the state that its event described. A key that a restore has lost is absent
just like a deleted one.

## Fix

The shortcut is gone. Every visit and every page of a listing verifies the
[checkpoint](mirror-deletes-after-rollback.md), and so does a timer once a second. That entry has the cost.

## Test

`mirror.TestRollbackIsRefusedIfOnlyAPendingKeyWasReadAfterIt` has a pending change whose key is absent, which took the
shortcut.
