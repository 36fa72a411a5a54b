# `retained recover` succeeded without volumes that were added after the backup

Found while fixing [bug-recovery-skips-volumes.md](bug-recovery-skips-volumes.md). A write whose 3 volumes were added after the
backup and had not moved was omitted, with exit code 0.

**Cause.** The list of volumes to search came from the restored metadata.

**Fix.** The leader records all volumes, including the removed ones, in each volume's `membership` file. A volume keeps a record
that later lists lack, until its retention ends. A disk that some volume has recorded, that none has recorded as removed and that the
metadata lacks counts as unsearched in `retained recover`, `retained release` and `fsck`. Taking only the latest list was rejected,
because terms do not order the lists of two histories.

The record follows a registration by about 250 ms, and puts do not wait for it. Earlier releases record nothing.

**Tests.** `TestRecoveryFailsWithoutVolumesThatWereAddedAfterBackup` and `TestDisasterRecovery`.

**Cost.** Each change of the list is written to every volume.
