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

Five builds alternated three times on an otherwise idle machine with 32 cores and one disk. Each adds one change to the row above. A run was `zalstore dev`
and 3.5 s of `zalstore bench --put-percent 100 --size 4KB`, without an error. CPU times are µs per put. *Machine* is all busy time in `/proc/stat`, with the
generator and the kernel's workers. The kernel samples it at ticks, which misses short bursts: at the low rate it can be below the sum of the processes.

| 30 volumes, 256 in flight | puts/s | p50, ms | coordinators | volumes | machine |
|---|---|---|---|---|---|
| mark by rename | 4,650; 5,377; 4,731 | 54; 47; 54 | 475; 394; 431 | 1,893; 2,063; 2,126 | 2,594; 2,787; 2,731 |
| mark in place | 8,580; 8,912; 7,846 | 29; 29; 32 | 343; 328; 345 | 1,197; 1,163; 1,234 | 1,881; 1,773; 1,821 |
| the leader's calls | 8,977; 9,178; 8,238 | 28; 28; 31 | 310; 305; 326 | 1,122; 1,123; 1,194 | 1,724; 1,752; 1,728 |
| syncs in the poller | 10,208; 10,193; 9,838 | 25; 25; 26 | 283; 286; 298 | 682; 684; 739 | 1,616; 1,617; 1,694 |
| no second sync, as a bound | 14,056; 14,032; 13,887 | 18; 18; 18 | 187; 190; 195 | 439; 429; 439 | 1,213; 1,203; 1,210 |

| 6 volumes, 500 puts/s | p50, ms | coordinators | volumes | machine |
|---|---|---|---|---|
| mark by rename | 10.2; 9.7; 11.3 | 3,447; 3,506; 3,485 | 5,540; 4,705; 5,924 | 10,296; 9,318; 10,207 |
| mark in place | 5.6; 6.1; 6.3 | 3,287; 3,507; 3,574 | 2,526; 2,768; 2,777 | 6,098; 6,781; 7,109 |
| the leader's calls | 5.6; 6.1; 6.0 | 3,183; 3,445; 3,400 | 2,530; 2,760; 2,708 | 5,767; 6,682; 6,501 |
| syncs in the poller | 6.2; 6.8; 6.1 | 3,331; 3,647; 3,368 | 1,973; 2,141; 1,998 | 6,736; 7,791; 7,801 |
| no second sync, as a bound | 5.1; 5.4; 4.6 | 3,130; 3,304; 2,854 | 1,243; 1,320; 1,162 | 5,827; 6,469; 5,364 |

The changes together give 2.2 times the saturated rate, and 1.7 times less of the machine's CPU time per put. Writing in place is most of that. The second
sync still costs 27% of the rate.
