# Why a put keeps its second sync

A put syncs twice on each of its volumes: the replica before the vote, and a [mark](rollback-mark.md) after the commit
([why](bugs/short-rollback-unnoticed.md)). With 30 volumes on 32 cores, 33 of a small put's 47 ms were in the commit, and the
marks raised the volumes' CPU time from 650 to 1,450 µs per put. The goal was one sync per volume, with every put kept that two syncs keep.
No protocol achieves that, so the sync stays and was made cheaper.

## No single sync suffices

The vote needs a sync before the commit, so a single sync precedes it. Take a put whose replica is durable on volume V, while the
other two volumes have yet to sync theirs, and continue in two ways:

| | then | required of V |
|---|---|---|
| A | Every node loses power, and the client is gone. | Free the replica within 5 minutes. A commit would have 1 replica instead of 3. |
| B | The put completes and is acknowledged. V loses power. The coordinators and the other two volumes return to a snapshot of that moment. | Keep the replica, which is the last copy of an acknowledged put. |

V has synced nothing in between, so every disk is the same in both, and no rule can act differently. B is no exotic case: a rollback is
served only if it includes most witnesses, and those are volumes that hold replicas.

The same holds if all 3 volumes have the replica and one is silent after the start. The others cannot know whether it has voted. Two syncs
abort after a power loss, and stop the cluster after a rollback. One sync must do the same in both.

## Options

The best candidate logged `Prepare` before the `Stage`, and stored a mark of it in the replica's record. That detects a rollback to before
`Prepare`. As a cost model it gave 6,571; 6,765; 5,461 puts of 4 KB per second on 30 volumes, against 3,505; 3,516; 3,454 with marks by rename
and 5,172; 5,383; 5,490 with marks in place. It needs a rule for a transaction that is in doubt after a start of all coordinators.
`spec/marksync` has a counterexample for each:

| rule without all 3 votes | breaks |
|---|---|
| Abort, as R2 does | After a rollback with one silent volume, the put is erased and the old state is served. |
| Wait for the silent volumes | A reverted volume refuses, so the put is erased. After a mere power loss, one dead volume blocks the key. |
| Count silence as a vote | A reverted volume refuses, so the put is erased. |
| Commit with any vote | After a power loss, a put with one replica becomes visible. |
| Abort, and retain the replicas | Every power loss under load leaves staged bytes for ever, and a rollback serves the old state. |
| Stop the cluster | Every power loss under load needs an operator. |

| other design | result |
|---|---|
| One mark per log entry, on 4 of 6 other volumes | It halved the leader's time per put with one client, from 168 to 78 µs. But a put is erased if those 6 are reverted, although its own 3 volumes survive. If they are only down, the old state is served. |
| Send the mark, but do not sync it | Case B includes V's power loss, which is usual when a site is restored from snapshots. |
| Send the mark beside the Raft append | It would name an entry that an ordinary election can discard, and so make healthy volumes ahead. Reasoned only. |
| Write the mark in the next batch of replicas | Not built. At 250 replicas per second and syncs of 0.4 ms, the writer is busy a tenth of the time, so few marks would find a batch, and those would wait behind photos. Waiting for the next replica adds about 7 ms for the slowest of 3 volumes (computed). |
| Publish the commits with `SyncMark` | Not built. Publications are 0.03 calls per put at 300 volumes. |

`TestRollbackDirectlyAfterConcurrentPutsErasesNothing` reverts after 60 concurrent puts on 24 volumes: to before them, with up to 6 further volumes
stopped or reverted, and to between `Prepare` and `Commit` with one stopped. All 6 cases fail without the second sync.

## What became cheaper

- **The mark is written in place,** from cluster version 3. It used to be a new file, a sync, a rename and a sync of the directory. It is now one of two
  slots and one `fdatasync`, which changes no metadata. Each process first replaces the file by a rename, so a change of format in either
  direction is atomic, and so is the recovery from a failed sync.
- A slot lies in one sector, so a bad checksum means damage and not a torn write. The other slot may be older than an acknowledged mark. The
  volume therefore reports a lost mark, as for a damaged file, but also presents the intact slot, which can still reveal a rollback.
- **The leader has no goroutine per volume.** Each call starts from the callback of the previous one, and the HMAC of the signatures is keyed once.
  A write joins a call in progress if that call's mark covers it. Before, the second put of one log entry often waited for a second call.
- **The volume [waits for the sync in the poller](asynchronous-syncs.md).**

## Measurements

On a busy machine with 6 volumes and 500 puts of 4 KB per second, the volumes took 2,088 and 1,972 µs per put with marks in place, and 1,261 and 1,493 µs with all
changes, in alternated runs.
