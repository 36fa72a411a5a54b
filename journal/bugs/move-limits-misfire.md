# A move kept filling a full destination, and a slow one was cancelled

Found by the first tests of full disks and of the journal's limits, before the release of cells. Nothing was lost.

| Fault | Cause | Fix |
|---|---|---|
| The command retried for 5 minutes beside a full destination, and took any space that its clients freed. | It treated `CLUSTER_FULL` like an outage. | It fails at once. The preview keeps a tenth of the space free, and refuses a destination that refuses puts. |
| The source cancelled a running move. | The command showed its presence only between two rounds, and a round copies whole objects. With a low `--rate`, one large object outlasts the 24 hours. | It calls the source every 10 s beside the rounds. |

A source with full coordinators or full volumes gave its slots away and dropped them without a change, and the limit of the journal's length worked.

## Test

`cell.TestMoveToAFullCellFailsQuicklyAndCanBeCancelled`, `cell.TestExportIsCancelledOnlyWithoutACommand`, `cell.TestMoveAndDropFreeAFullSource` and `cell.TestExportWithALongJournalIsCancelled`.
They use simulated disks, and limits of 20 entries and 20 s.
