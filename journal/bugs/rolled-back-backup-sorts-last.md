# A backup of a discarded history passed for the latest

Found by independent testing, on real processes. Since [backups are named by their log index](backup-names-sort-by-clock.md), the manual calls the one with the highest index the latest.
A rollback and `volume dismiss` keep the cluster ID, and continue at a lower index. A backup from before the rollback had index 228, and the next one 61. `--keep 1` kept both.
A restore of the last name lacked a put that was acknowledged before the newer backup, and 73 of its 200 keys were lost, because their volumes had been reverted.

| Option | Result |
|---|---|
| The time first, as before | Overlapping runs and wrong clocks break that order. |
| The term first | Reverted coordinators use terms again too. |
| A count of dismissals | It is rolled back with the metadata, and changes `Apply`. |
| Delete the file | After a rollback that nobody has noticed, it is the best metadata that is left. |
| **Rename it** | A backup contains all that was committed before its start. A file that existed then and has a higher index is therefore of another history. An overlapping run's file did not exist yet. |

Once the log has passed the discarded index, the new file sorts last without a renaming. For files that the operator names, the manual states the exception.

`rollback.TestBackupOfDiscardedHistoryIsNotTheLatest` fails without the fix.
