# The last backup in a directory was not the latest

Found by independent testing. `backup --dir` named a file by the local clock before the checkpoint. A run that stalled while another overlapped got the earlier name and the higher log index,
43 against 21. Former replicas were freed for index 43, so a restore of the last name left 10 of 10 objects unreadable until `retained recover`. `--keep` sorted by the same names, and could
delete the latest backup. A wrong clock had the same effect.

| Name | Result |
|---|---|
| The time after the copy, or a coordinator's time | It narrows the window, but clocks and followers still differ. |
| The index first | A restored cluster can continue at a lower index than the last backup of the one that it replaced. |
| **The cluster ID, the index, and then the time** | One cluster's files sort as `RecordBackup` orders them. |

After a rollback of all coordinators, a file of the abandoned history can have a higher index. That was [a further bug](rolled-back-backup-sorts-last.md).

`backup.TestOverlappingBackupsSortByLogIndex` fails without the fix.
