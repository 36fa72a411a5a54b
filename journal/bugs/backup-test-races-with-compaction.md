# A backup test raced with a compaction

**Found by** earlier reviews and checks: `TestVerifiedBackupCanBeRestored` failed once in over 1,300 runs.

**Cause.** The test damages a table's filter block, and requires the next backup to reject that coordinator. A compaction that ends
before the checkpoint rewrites the block, and the backup is then right to use the coordinator. The product has no fault.

**Fix.** The test holds that coordinator's compactions until the backup has ended. Its assertions are unchanged. There is no cost.
