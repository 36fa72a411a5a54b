# A volume without its `retention` files erased later writes

Found by independent testing of 3273222. Both copies were deleted after a restore. The volumes erased the retained writes at their next
start, and `retained recover` exited with 0 and 71 of 100 writes.

**Cause.** An absent file meant that nothing was retained.

**Fix.** A running volume writes the files again. A third file, `has-retained`, makes a starting volume without them retain
everything. Deleting all three from a stopped volume still ends its retention.

**Test.** `TestDeletedRetentionFilesEraseNothing`.

**Cost.** Three `stat` calls per heartbeat reply on a volume that has ever retained.
