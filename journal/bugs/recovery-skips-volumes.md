# `retained recover` succeeded without searching every volume

Found by independent testing of dc80f07. A volume that was down during `volume dismiss` returned and was ahead.
`retained recover` exited with 0 and omitted its writes.

**Cause.** Only volumes whose heartbeat reported a retention were searched, and only silent ones counted as unsearched.
Replaced disks counted as neither. The release did not look at unsearched volumes at all.

**Fix.** Both commands ask every volume, and one function, `checkSearched`, says why a search is incomplete: the volume
is down, replaced, ahead, dismissed or has unscanned extents. `retained recover` then fails, and `retained release`
needs `--force`, as it does while read errors hide the key of a write. Replicas that share a transaction ID but differ
in key, size or checksum count as separate writes.

`retained list` and `fsck` resolve every retained replica, even if a live write has its ID, which costs one read of a footer
each (`TestRetainedReplicaWithIDOfLiveWriteIsListed`).

**Tests.** `TestRecoveryFailsWithoutVolumeThatMissedDismissal`, `TestRecoveryFailsWithoutReplacedDisk`,
`TestReleaseWithoutVolumeNeedsForce`, `TestReleaseIsRefusedWhileReadErrorsHideKeys` and
`TestWritesThatShareTransactionIDAreNotMerged`. `TestVersionsSurviveBackupAndRestore` expected success without a
replaced disk, and now expects the failure.

**Cost.** With a dead disk, `retained recover` never exits with 0, although it copies all that it finds.
