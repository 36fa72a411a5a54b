# Unlisted mounts, erasure beside damage and dropped log records

Found by earlier reviews and checks. These are open, and no fix was attempted.

## Bugs

| bug | what a fix needs | test, expected to fail |
|---|---|---|
| A missing mount is noticed only if `/etc/fstab` lists it. | a record of the expected mount outside the data directory | `TestNewDirectoryNeedsAMountThatOnlySystemdLists` |
| Deleted content stays beside a damaged replica or behind an unreadable footer. | erasing pages that may hold a chunk's last replica | `TestContentBesideAnUnreadableReplicaIsErasedInTime` |
| The request log drops records of deletes. | deletes that wait for the log's reader | `TestSlowReaderReceivesTheRecordOfEveryDelete` |
