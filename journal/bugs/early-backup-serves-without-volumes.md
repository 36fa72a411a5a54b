# A backup from before `cell add` answered for all slots once its volumes were lost

Found before the release of cells. The backup was restored while its volumes were down, and empty disks then started at their addresses. The cluster returned the backup's versions for
every slot, and acknowledged puts of other cells' keys.

## Cause

Only the volumes record that the metadata has had a cell list. A restored cluster waited for one of them to move, but stopped waiting once all were declared lost, which an empty disk does
without an operator.

## Options

| Option | Result |
|---|---|
| `restore` refuses unless a volume answers | The previous release's command does not check, and drills run without volumes. |
| A logged confirmation | The backup may have cluster version 2, whose commands are frozen. |
| The wait does not end with the loss | Chosen. `retained release --force` already ends it beside dead disks, and is recorded on the new ones. |

A volume that holds a replica also ends the wait. A cluster that an earlier release has restored in this way has served since, and must not stop at its upgrade.

The same wait closed a case that had been listed as having no fix: a rollback of a restored cluster to before its volumes' move, after which only new disks ran
(`rollback.TestLostVolumesDoNotRuleOutRollbackToBeforeTheMove`).

A volume that has been down since before `cell add` lacks the flag, and can move. The refusal of any other therefore stops all coordinators from serving, like another cell's announcement. A flag in the heartbeats was tried first, but a refused volume exits before it sends one.

## Test

`reconcile.TestMetadataWithoutACellListServesNothingAfterItsVolumesAreLost` and `reconcile.TestForcedReleaseConfirmsARestoreWhoseVolumesAreLost`.

## Cost

A cluster of one cell that has lost all coordinators and all volumes needs that command before it serves. It has no content left at that point.
