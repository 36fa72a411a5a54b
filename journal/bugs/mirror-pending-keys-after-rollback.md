# The mirror deleted pending keys before it noticed a rollback

Found by independent testing of dc80f07. A mirror that had stopped with pending keys deleted their only copies at a
later start, and then exited with 8.

## Cause

The workers started beside the first read of the feed, and their own check compared only the feed's ID.

## Fix

Every visit verifies the [checkpoint](mirror-deletes-after-rollback.md) after its read of the source. That entry has
the cost.

## Test

`mirror.TestRollbackIsRefusedIfOnlyAPendingKeyWasReadAfterIt`, whose state file is that of a crash during the copy.
