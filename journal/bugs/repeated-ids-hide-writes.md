# Repeated transaction IDs hid retained writes

Found by independent testing of dc80f07. A cluster that had been rolled back accepted puts while the volumes that were
ahead were down. `retained recover` later omitted about 30 of 164 intact photos and exited with 0, and the release erased
them.

**Cause.** The cluster used a term, and so its transaction IDs, a second time. The tools merged the replicas of an ID into
one write.

**Fix.** Replicas count as one write only if their key, size and checksum agree, and the name of a recovered copy
contains the checksum. Each term now [starts at a random sequence number](versions-repeat-after-restore.md), so two
histories rarely share IDs. Where they do, `retained list` and `fsck` still skip an ID that a key names.

**Tests.** `TestWritesThatShareTransactionIDAreNotMerged` and `TestDismissalRepeatsNoVersionOrDataKey`.

**Cost.** `recovered_key` is 9 bytes longer.
