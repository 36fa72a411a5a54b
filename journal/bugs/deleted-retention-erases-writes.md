# A volume without its `retention` files erased later writes

Found by independent testing of 3273222. Both copies were deleted after a restore. The volumes erased the retained writes at their next
start, and `retained recover` exited with 0 and 71 of 100 writes.

**Cause.** An absent file meant that nothing was retained.

**Fix.** A running volume writes the files again. A flag in `identity` makes a starting volume without them retain everything, as a
volume without `identity` does anyway. Earlier releases ignore the added byte.

**Incomplete fix.** The flag was first a third file, `has-retained`. Deleting all three from a stopped volume still ended its retention.

**Test.** `TestDeletedRetentionFilesEraseNothing`.

**Cost.** Two `stat` calls per heartbeat reply, and one write of `identity` per start, on a volume that has ever retained.
