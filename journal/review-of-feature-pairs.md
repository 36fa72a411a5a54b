# Review of pairs of features

A model that had written none of the code read the state machine and the commands for moves, drops, reconciliation, recovery and mirrors. It then combined the
features on separate processes of an unchanged binary, 37b44834, with boto3 and the command line. Unless stated, each cell had one coordinator and 3 to 8 volumes, the deletion
grace was 1 s, and restores used `--skip-fence`. Most cases ran once.

## Promises

| Feature | Promise |
|---|---|
| Move | It keeps every version, ID, date, tag and lock. One cell answers for a key. It skips no key, and names those whose content is lost. |
| Drop | A copy stays until its owner has a backup and readable content. |
| Object Lock | No client or rule removes a protected version. After a restore, nothing is removed until an operator resumes the bucket. |
| Expiry | A rule removes only what matches and is due. A restore suspends all rules. |
| Notifications | Each matching change reaches the target, or it learns of the loss. A key's later event has the greater sequencer. |
| Change feed | Each change arrives once, in the order of its key, or the cursor is refused. |
| Mirror | It becomes equal to its source. After a restore of the source, it changes nothing and exits with code 8. |
| Temporary credentials | They allow only what both the policy and the parent allow, and end at their expiry or with the parent. |
| Stripes | An object survives the loss of m volumes. The latest backup names no replica that a conversion has freed. |
| Restore | It erases nothing. Every later write with content can be recovered, and reinstated with its lock. |

## Bugs

Reading suggested all but the seventh and the ninth, which appeared in runs for other cases. Each fix was run again on separate processes.

| # | Pair | Observation | State |
|---|---|---|---|
| 1 | Stripes, uploads | A last part of 20,000 bytes stayed replicated in an object that reported 4+3. With its 3 volumes down, the get broke off. | [Fixed](bugs/small-chunks-stay-replicated.md). Last chunks of 14 sizes from 1 to 65,535 bytes then survived 3 stopped volumes, repair, a move and a recovery. |
| 2 | Stripes, move, lock | The loss of 3 volumes left a 4+3 object readable, but took its completion record. Its slot could not move, and compliance retention forbade the remedy. | [Open](../docs/known-issues.md#outages) |
| 3 | Lock, restore | `retained reinstate` reported 5 of 5 objects, although none had the legal hold of its line. | [Fixed](bugs/reinstate-reports-unset-lock.md) |
| 4 | Move, usage | `bucket usage` showed 62 objects for 40 until the copy was dropped. | [Open](../docs/known-issues.md#lost-data-and-wrong-answers). The counters are per bucket and cell, not per slot. |
| 5 | Mirror, move | 3 mirrors were paused across `cell add` and a move there and back. One of them panicked at a page without events. | [Fixed](bugs/feed-omits-unknown-cell.md) |
| 6 | Notifications, `DeleteBucket` | The target got none of the last 10 deletes, and no record of the loss. In a second run the events arrived. | [Open](../docs/known-issues.md#lost-data-and-wrong-answers). Refusing the deletion would let a dead consumer block it. |
| 7 | Move, replaced disks | The command retried for 5 minutes, and then named one key, although the manual said that it names all and fails. | The manual is corrected. |
| 8 | Move, restore | After a move of 1,050 single slots, no drop and no reconciliation succeeded, so the restored cell stayed suspended. | [Fixed](bugs/fragmented-slots-exceed-limit.md). 2,048 ranges then passed a move, a drop, a restore and a release. |
| 9 | Move, new coordinators | A cell that was down while another replaced its coordinator never learned the address, and no move between them finished. | [Fixed](bugs/cell-misses-new-coordinators.md), also if the home cell was down. |

The combined workload below found nothing. Bugs 1, 2 and 8 came from comparing a limit in one package with what another can produce. Bugs 3 and 5 took missing
evidence for proof: an equal ETag for an applied line, and complete slots for a complete list of cells.

## The combined workload

3 writers with temporary credentials for one prefix each sent puts, multipart uploads, deletes and forbidden requests to a bucket with Object Lock on 2 cells. Versions had
holds, or retentions of 8 s or 50 minutes. Rules converted them after 1 s, and expired noncurrent ones after 4 s. A webhook, `watch` and a mirror followed the bucket.
Each run had 7 moves, some with a killed coordinator, and killed the last move's command. It then restored cell 0, cell 1 or both from their latest backups.

2 further runs, on a build with the fixes, had 3 coordinators per cell, and paused 2 of them for 1 to 3 s during moves. Their mirror wrote to an S3 endpoint with temporary
credentials. They ended with a fenced `recover`: of both cells from a survivor, and of one from a copy that preceded a move to it.

The 6 runs had 305 to 472 puts and uploads each. Before the restore, no request failed, every protected version existed, and every other noncurrent one had expired. Each creation and
expiry had its event, keys were in order, and the mirror was equal. After the restore, each protected version with content was readable or recovered, and none was removed.
Each cell sent `EventsLost`, and the mirror and `watch` exited with code 8.

## Matrix

*W* held in the workload, *S* held in a separate run, and *R* was only read. A number is a bug.

| | Drop | Lock | Expiry | Notifications | Feed | Mirror | Credentials | Stripes | Restore of one cell | Restore of all |
|---|---|---|---|---|---|---|---|---|---|---|
| Move | W, 8 | W, 2 | W | W | W, 5 | W, 5 | W | W, 2 | W, 8 | W |
| Drop | | W | W | W | W | W | W | W | W | W, S |
| Lock | | | W | W | W | W | W, S | W, S, 2 | W, S, 3 | W, S |
| Expiry | | | | W | W | W | R | W | W | W |
| Notifications | | | | | W | R | W | W | W | W, S |
| Feed | | | | | | W | W | W | W | W |
| Mirror | | | | | | | W | W | W | W |
| Credentials | | | | | | | | W | S | S |
| Stripes | | | | | | | | | W, S | W |

The separate runs:

- **Credentials** could set no hold in a put, a copy or an upload. A revocation refused an open put, and survived the restore of the home cell from an earlier backup.
  Requests, presigned URLs and forms worked after 895 s, and got `ExpiredToken` after 902 s.
- **`lock discard`** removed a version whose 3 disks had been replaced. With the fix for former replicas, it refused a lost stripe while one of those was down or intact.
- **`cell reconcile`** was killed at 5 moments after its fence, and repeated. Removals stayed suspended in both cells.
- **The home cell of 3 was retired,** and the others were then restored from backups that still listed it. That needs `--lost` again, with `--force`. Recovery,
  reinstatement, the drop and the release returned all 90 objects with their holds.
- **A drop after the restore of both cells** was refused while the owner had unreadable versions.

## Wrong guesses

- A suspended cell could deliver the events of its backup to a target that was removed since. It refuses those reads like all others.
- A reconciliation that has resumed only the restored cell could leave the others' removals unsuspended, because its repetition sees no loss. The settings carry the suspension.
- An imported chunk keeps the write ID of another cell, which could collide in a gateway's cache. The cache uses the cell and the replica's own transaction.
- A bucket with all settings at their limits could exceed the size of a delivery, and block all later changes. By the limits in the code, it stays below that.

## Review of the later changes

The reviewer then read 19 commits to these features, up to b82e105a, and their changes to tests. No test was weakened.

One fault appeared, by reading only. a01b922d [merges the outcomes that moves repeat](bugs/moves-multiply-outcomes.md). A repeated commit can extend an outcome after the slots
are sealed, so the covering row could lie past the last row that the move sends. b82e105a merges into the first row instead.

On b82e105a, 6,000 versioned puts and 300 uploads passed 6 moves of all slots among 3 cells, with the command killed and repeated. All 18,000 retries returned the first
version ID and created no version, and `fsck --deep` was clean. That run had passed on a01b922d too, so it does not show the fault. A seventh run of the combined workload, with 345 writes and a
restore of both cells, also held.

## Not tried

Partitions, power loss, clocks that differ, full disks, `volume dismiss`, the restore of a mirror's destination, and an upgrade under these features.
