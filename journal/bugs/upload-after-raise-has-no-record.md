# An upload right after a raise had no completion record

Found by independent testing. A put of 9 MiB was `unproven` after a restore.

**Cause.** The client caches the cluster version for up to 2 s.

**Fix.** It asks the leader before it omits a record.

**Test.** `TestUploadRightAfterRaiseHasCompletionRecord`.

**Cost.** One round trip per completion at cluster version 0.
