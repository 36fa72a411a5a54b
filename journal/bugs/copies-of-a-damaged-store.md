# Copies of one damaged store verified each other

**Found by** earlier reviews and checks. The test below reproduced it.

**Symptom.** One coordinator loses a row in a way that passes every checksum, and the other two then rebuild from it. All three
become verified, so they can confirm the erasure of that row's replicas. A backup succeeded too, as did any backup that was taken
before the coordinators had added up their rows.

**Cause.** The difference between the rows' total and the logged sum is constant within an epoch, but its value is not logged. A
recount replaced the earlier result without comparing the two, so the only evidence was overwritten.

**Fix.** A store whose recount changes within an epoch is durably unverified and *altered*, and so is each unverified store that
matches it. Agreement of all voters no longer verifies such a store; a verified majority still does, which ends a false alarm.
`status` names it. A backup waits up to a minute for a verified recount. Without one it fails, and keeps its copy as `FILE.unverified`.

Logging the difference would also cover damage that precedes an epoch's first recount, if a majority had recounted first. It was not
chosen, because it protects no cluster of version 1, and one mistake in the sum would then condemn every store at once.

**Tests.** `regressions.TestCopiesOfOneDamagedStoreDoNotVerifyEachOther` is the scenario, and fails under the old rule.
`regressions.TestBackupDirectlyAfterAVolumesRemovalHasAVerifiedSum` covers a backup at the start of an epoch.

**Cost.** After a restore, a raise from version 0 or a volume's removal, `backup` fails until the recount has ended, if that takes
over a minute. A single coordinator with altered rows frees no space until it is restored or recovered.

**Limit.** If the damage precedes the store's first recount of an epoch, and all other stores are lost before theirs, no evidence exists.
