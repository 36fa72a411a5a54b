# No backup could be taken before the raise

**Found by** independent testing of f3132044. On the directories of either of the first two releases, `backup` retried for 2 minutes and failed, although the
raise that follows cannot be undone.

**Cause.** A backup orders itself after acknowledged writes with a listing of buckets. That listing was exempt from the lease, but not from the refusal of clients below version 2.

**Fix.** One branch exempts it from both. It still waits for the check of the marks.

**Test.** `TestBackupBeforeTheRaiseRestores` fails without the fix. It also restores the backup.

**Cost.** None.
