# Reconciling and adding cells

## Problem

A backup holds a cell's slot table and settings as they were. If the restored cell served them, a slot that has moved since would have two owners. If the former owner has dropped its copy
and the new owner is restored from before the move, the slot would have none. A prototype also showed two lesser faults: a reinstatement that asked a copy about a key destroyed the owner's
content, and `RecordBackup` accepted an index beyond the end of the log.

## Decisions

R33 in [the protocol](../docs/protocol.md#cells) has the rules.

**A command reconciles, not the leaders.** It needs every cell, can lose keys when forced, and so needs a preview. Two drafts ranked copies by their phase. Both lost a write in the model, which led to
the rule that `Seal`, `Unseal` and `Activate` each raise the epoch. The first design also counted an accepted copy as complete, and lost every replica once the model could cancel an import.

**Adding a cell is a reconciliation.**

| Option | Result |
|---|---|
| The home cell logs the cell list as a setting, and delivers all records to the new cell | Not built. It needs a second way to copy everything, in the leader, and its own recovery from interruptions. |
| `JoinCells` suspends the new cell without slots, and the steps of a reconciliation follow | Chosen. The list changes only in `ResumeSlots`. An interrupted addition stops changes of settings until it is repeated, but no request for a key. |

The same steps divide the slots of a cluster without buckets, so `dev --cells` needs no move. An addition took 0.5 s on real processes, including the backups of 2 or 3 nearly empty cells.

**One epoch for all owners.** It is the highest of any slot plus 1. `ResumeSlots` then holds one set of slots per cell.

**A deleted bucket is purged before the cell resumes.** The design let the cell resume, and refuse a new bucket of that name until a background task had removed the rows. The command's purge needs no such
state, but prolongs the suspension for a large bucket. Its rate is unmeasured.

**A sole cell takes no resume revision at its restore.** Its new cluster ID already invalidates feed cursors, and it has no revisions until `cell add`.

**A drop needs no backup of the source,** as the model shows. It needs one of the owner, whose mark the history must contain. The raise to version 3 limits the recorded index to its own.

## Model

`spec/reconcile` is a port of the design's model, with lost cells and `--force` added, and without its conversions to stripes. Its four searches have 2.8 to 6.1 million states.

| Rule removed | Violation |
|---|---|
| The suspension, the fence, the fence's token, or the move ID in an offer | Two owners |
| The precedence of a serving cell, after a restore from an older backup | Two owners |
| A lost cell must be silent | Two owners |
| The owner's backup before a drop | No cell has the rows. |
| The new epoch at `Activate` | The source's older rows win. |
| An accepted copy is incomplete | An erased copy becomes the owner. |
| A suspended cell does not unseal | The source's dropped rows win. |
| `--force` for a released copy beside a lost cell | Writes are lost silently. |
| `--force` for a restored owner beside a lost cell | It serves rows whose replicas it has dropped. |
| An incomplete copy wins over none | The last replicas are erased. |

## What failed

- **The design's rule for lost cells.** It needed `--force` only if a slot was readable in no other cell. The extended model found a cell that is restored from before it gave the slot to the lost one.
  Now only a serving cell counts.
- **A restored source unsealed.** The leader undoes any seal that it finds, and the first code allowed that during a suspension. The source's old rows so reached the epoch of the activated destination, and won the
  tie if both cells were restored. The model had always forbidden the step. The test of restores at 20 combinations of phases found it. A rolled-back leader now waits for its marks too.
- **A higher revision was taken as proof of a later state.** Both cells were restored from old backups and reconciled, and then one was restored again from a better backup. Its later bucket was purged, and
  the versioning of another was unset, which hid its noncurrent versions. Independent testing found it. The settings now record the revisions that they skip. A bucket is purged only if its creation is not among those, and
  Apply refuses to unset versioning. `spec/revisions` reproduces both.
- **The volumes' flag was checked only by the commands.** A restore with `--skip-fence` beside stopped volumes, or with the previous release, asked nobody. The volumes then joined metadata from before the first addition, and
  it served all slots. Independent testing found that too. The registration of a moving volume now carries the flag.

## Restores on real processes

    go test ./test -run CellsAreRestoredAtEveryPhase -cell-restores -timeout 30m

Two cells of 3 coordinators and 3 volumes move slots beside puts. At each of 7 steps, from the copy to the end of the drop, the source, the destination or both lose all coordinators, and are restored with the fence
by the manual's commands. The move's command keeps running. In one run of all 21 cases, the logs showed that each kill preceded the next step. Every acknowledged key was readable afterwards, the move could be repeated, and
`fsck --deep` was clean. The bucket has no versioning, and the puts write only new keys.

## Limits

A lost cell that was started again served its old slots, and so did metadata without a cell list once it had declared all of its volumes lost.
[The cell lease](cell-lease.md) and [a longer wait for volumes](bugs/early-backup-serves-without-volumes.md) closed both.
