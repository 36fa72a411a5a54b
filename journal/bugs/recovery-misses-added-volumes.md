# `retained recover` succeeded without volumes that were added after the backup

Found while fixing [recovery-skips-volumes.md](recovery-skips-volumes.md). A write whose 3 volumes were added after the
backup and had not moved was omitted, with exit code 0.

**Cause.** The list of volumes to search came from the restored metadata.

**Fix.** The leader records all volumes, including the removed ones, in each volume's `membership` file. A volume keeps a record
that later lists lack, until its retention ends. A disk that some volume has recorded, that none has recorded as removed and that the
metadata lacks counts as unsearched in `retained recover`, `retained release` and `fsck`. Taking only the latest list was rejected,
because terms do not order the lists of two histories.

**Incomplete fix.** The record followed a registration by about 250 ms, and reached no volume that was down. Volumes that were added
while all others were down stayed unknown.

**Second fix.** The leader logs a new disk only after another volume has durably recorded it (`spec/discovery`). Gating the placement
instead was rejected, because a new leader would have to prove the record again, perhaps while its holders are down.

**Open.** A disk also joins if the only volumes that answer run an earlier release, cannot write the record, or are new disks at logged
addresses. A volume that has recorded it can also return to an older disk. No recovery can tell: take one history in which the backup's volumes
stop and nothing else happens, and one in which further volumes then join, take a write and stop. The backup and every disk that the recovery
reaches are equal in both, and it must succeed in the first. Only refusing the join would help, and not against an older disk. That would keep a
full cluster from growing, and one that has lost every disk from getting new ones (`TestAllDisksCanBeReplacedAtOnce`).
`TestRecoveryFailsWithoutVolumesThatOnlyAnAbsentDiskHasRecorded` is expected to fail.

**Tests.** `TestRecoveryFailsWithoutVolumesThatWereAddedAfterBackup`, `TestNewVolumeJoinsOnlyOnceAnotherHasRecordedIt`,
`TestAllDisksCanBeReplacedAtOnce` and `TestDisasterRecovery`.

**Cost.** Each change of the list is written to every volume. A new volume waits while all others are down. A disk that is recorded but
never joins makes the next recovery need `--force`.
