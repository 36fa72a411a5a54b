# Review of cells

A model that had written none of the code read it against R30 to R33, [the manual](../docs/cells.md) and
[the guarantees](../docs/guarantees.md), and tested each part as it landed, from a3a880b1 on. Every attempt ran on separate
processes of the unchanged binary, started by `zalstore dev --cells`, with boto3 and the command line. Most ran once. All processes shared 3 cores of
a busy machine, so no time here is a benchmark.

## Faults

All were fixed. All but that of `status` were run again after their changes, the sixth only with a lost cell.

| fault | consequence | fix | test |
|---|---|---|---|
| A reconciliation gave old settings the newest revision. After all cells had been restored, a second restore of one from a later backup looked older. | A bucket that was never deleted lost its rows. Another became unversioned, which hid its versions and let the next put destroy one. | d2720b3d records the revisions that were skipped. | `TestRepeatedRestoreFromALaterBackupKeepsItsBucketsAndVersions` |
| Only `restore` checked the volumes' flag. With `--skip-fence` and the volumes down, or with the previous release's binary, metadata from before `cell add` passed. | Two owners: cell 0 served every slot, returned stale content and acknowledged puts that no gateway saw. | d3aa642f: a volume with the flag does not join such metadata. | `TestVolumesRefuseMetadataWithoutACellList` |
| A new client without a cluster ID accepted a cluster without cells as cell 0, although not as any other cell. | After all nodes of cell 0 had started on empty disks, every bucket and access key was reported as absent. | ee237746 | `TestEmptiedFirstCellDoesNotAnswerForTheOthers` |
| A busy destination discarded its feed's barrier, while the idle source kept its older events. | `watch --from oldest` delivered a key's newer event before its older one. | 7234e5ae keeps discarded barriers. | `TestOldestEventsOmitThoseBeforeADiscardedBarrier` |
| The gateway checked a bucket's existence and CORS with the query that refuses an undelivered setting. | If a cell died during any change of a bucket, that bucket's puts, `DeleteObjects` and gets from browsers failed in the healthy cells until it returned. | bd50d734 | `TestUndeliveredSettingStopsNoKeyOfAHealthyCell` |
| A call that had begun on an old map waited for a cell that was lost or no longer the owner. | After `cell reconcile --lost 0`, `ls` always failed until the manifest was edited. | 8abff1af | `TestConfiguredCellThatIsLostDelaysNoCall`, `TestGetLeavesAFormerOwnerThatIsDown` |
| `status` did not know suspensions. | After a restore it reported two owners and advised to stop all writes, without naming `cell reconcile`. | d2720b3d | |
| The versions of one key are imported one after another. | A move of one slot had not finished after 40 s, because one of its keys got 78 puts/s. | f20e87bc stages them concurrently. The move then took 8 s at 63 puts/s, and 27 s at 144. [Pipelined commits](bugs/busy-key-blocks-move.md) removed the limit. | `TestMoveFinishesWhileOneVersionedKeyIsWritten` |

The first three took missing evidence for proof: a higher revision, a volume's silence, and a view without a cell list. The next two lay where two
mechanisms meet. Neither of the random tests below found a fault.

## The two random tests

- **Moves with a fault.** 6 writers with disjoint keys kept an exact model of versions, tags, dates and uploads, in a bucket with versioning and one without. They
  sent conditional puts, copies, deletes of versions, `DeleteObjects` and multipart uploads, and repeated earlier writes with their invocation IDs. A log line of the
  seal, acceptance, release or activation, or a short delay, triggered one fault: a kill or pause of a leader, of all coordinators or of the command, a kill of a
  whole cell, a pause of its volumes, a cancellation, or a second run. 51 moves and about 20,500 requests gave no wrong answer, and `fsck --deep` no problem. The last 35 moves
  ended with a drop.
- **Restores.** In 3 cells, one was backed up at a random step of a move under puts and multipart uploads. The source, the destination or both then lost their coordinators at that step or a later one.
  They were restored from their latest backups with `--skip-fence`, while the move's command and the gateway kept running. In some rounds, a first `cell reconcile` was paused until a second had
  finished. Recovery, reinstatement and release followed. Every acknowledged key was readable after each of 25 rounds, of which 10 included `cell drop`.

## The invariants

| invariant | what was tried | result |
|---|---|---|
| 1. One owner | Both random tests. A paused gateway resumed beside a former leader or a follower that had missed the hand-over. A lost cell that returned. An emptied cell. Metadata from before `cell add`. | Broken in the last two ways. Otherwise no stale answer. |
| 2. Only a writable slot changes | Expiry of versions, markers and uploads every few seconds, and conversions to stripes, during moves in both directions. Puts and parts that were open across a hand-over. Presigned writes repeated after it. A put that was abandoned in a paused gateway. | Held. Nothing expired early or remained. Open parts and large puts got 503. No repetition applied again. |
| 3. A read has one epoch | The resumed gateway, 9 times. A download of 60 MiB across a move, its drop with a grace of 2 s, and the move back. | Held: the new content or 503, and a complete download. |
| 4. Repair ignores phases | In each cell, one volume drained and one emptied during a slow move, and 2 more of the owner emptied after it. | Held. |
| 5. Only the owner knows a key | `fsck`, `stat`, `retained recover` and `reinstate` after restores of either cell. The previous release's commands. | Held. Of the old commands, only `rotate-data-key` and `restore` were not refused. |
| 6. The source's log decides | The faults above. `recover` with a fence, of a sealed source and of an accepted destination. | Held. |
| 7. Equal digests | Rows of all three earlier releases, in unversioned, versioned and suspended buckets, moved twice. Empty parts, an upload of 1,499 parts, 59 failed completions, a key of 2,000 versions, keys of 1 KB, and buckets that were deleted meanwhile. Content lost in the source. | Held. The 372 versions of the upgraded cluster kept their listings, headers and content, and its open uploads completed. Lost keys were named. |
| 8. Epochs and move IDs | A command paused across a cancellation and a second move, or running across a restore. | Held. No message between the leaders was delayed or repeated on purpose. |
| 9. The destination's term | Leader kills in either cell, followed by overwrites. Moves out of restored cells. An incomplete copy forced to be the owner, and then overwritten and moved. | Held. |
| 10. Marks before a report | A cell's only coordinator reverted to before a move, alone and with 2 of its 3 volumes. | Alone, it did not start. The second case exceeds the fault bounds: the cell served stale content until `volume dismiss`, and was then reconciled. The wait for marks itself was only read. |
| 11. A copy outlasts a backup | A drop while the owner's volumes were down. Restores after drops, also of stripes. `retained release` with a copy. | Held: the drop and the release were refused. |
| 12. A restored cell is suspended | Gets, `fsck`, `retained` and settings before the reconciliation. Another cell's backup. A restore at new addresses. `cell add` killed at 4 steps. | Broken only by metadata from before `cell add`. |

## Other promises that held

- **Listings.** 120 listings of objects, versions and uploads over 3 cells, with random prefixes, delimiters and page sizes, equalled a model.
- **A cell that is down,** killed or paused: the other cell served gets, puts, copies, public reads and temporary credentials, also through a restarted gateway. A revocation took effect within
  1 s, and reached the other cell after the two had changed roles.
- **`DeleteBucket`** raced a put 378 times, partly during a move. They never both succeeded.
- **Feeds and mirrors** followed `cell add` and 5 moves with leader kills, and stopped at a restore. `undelete` restored moved keys.
- **Load.** Moves of 10,000 and 24,000 objects beside 1,200 requests per second caused no error, and the slowest request took 0.6 s.

## Behaviour that may surprise

- After `cell reconcile --force`, the cell that serves a slot wins over a better backup that is restored later. Its keys then return only through `retained recover`. This was only read.
- `dev` records backups of its own once it converts to stripes. A backup in `--backup-dir` is then not the latest, and its restore needs `retained recover`.
- While the home cell has a copy with rows, `bucket remove` reports their count for a bucket that lists as empty.
- `fsck` and `retained release` took 21 s to refuse a suspended cell.

## Not tried

Network partitions, power loss, clocks that differ between cells, a revert with memory, replacement of
all of a cell's coordinators, rotation of secrets, more than 5 cells, a rolling upgrade with an old gateway running, and the Go client other than through the gateway and the commands.

Full disks and the journal's limits were [tested later](bugs/move-limits-misfire.md).
