# Simulating whole clusters

## Problem

Each package had its own crash tests, and the models cover the protocol, but nothing ran the real roles together under
overlapping faults. Real processes take wall-clock time for every timeout, and cannot lose unsynced writes.

## Options

| option | verdict |
|---|---|
| a deterministic scheduler | not built: Pebble and the roles start their own goroutines, and etcd/raft draws from `crypto/rand` |
| one `testing/synctest` bubble with a seeded schedule | chosen: no production logic changes, but a seed replays its faults and not its interleaving |

That price is real. Seed 45 exposed the first bug below and then passed twice with the bug still there. A failure
therefore prints all logs and the whole history, and fixes get deterministic regression tests in their own packages.

The production configuration gained the segment size, the log size and a hook that sees the store after each apply. A
digest reads every row, so only every 32nd index is compared, and all coordinators once at the end.

Faults that destroy state are counted as events and not as volumes: after a wiped volume has received a repair copy, a
second wipe of it is a second loss for that chunk.

## Bugs found

| first seen | symptom | cause | fix |
|---|---|---|---|
| seed 45 | an acknowledged put vanished, and no delete had succeeded or had an unknown outcome | A call that gave up on a silent leader wrapped the error of a view poll. If that poll was never sent, the call counted as never sent, so an executed mutation returned `ErrUnavailable`. That run did not print refused requests; the cause was found by reading and confirmed by a unit test. | A pending attempt always has an unknown outcome |
| seed 10895 | a put that returned `ErrUnavailable` became visible | The client took any refusal by a volume as proof that the transaction could not commit. But a volume whose sync failed recovered the record and voted for it, and a leader that had missed the abort committed it. | Only refusals that precede the write count as proof |
| seed 8 | the fake clock stood still at 100% CPU | `pebble.Open` flushes after replaying its empty log, and repeats a failed flush forever. A coordinator that started on a full or failing disk never exited. | Remove the empty logs, then flush where the failure can be seen |
| seed 10646 | no leader after the faults had ended | Bit rot hit an uncommitted entry that only the leader held. It offered a checkpoint, which could not contain the entry, and both restarted followers waited for that entry forever. | Damage above the applied index stops the node |
| seed 11989 | the same | The log and a table of the only current member were damaged. Creating a checkpoint found that, but only the caller was told. | A failed checkpoint stops the store, unless the disk is full |
| seed 12043 | a coordinator with a healthy disk failed at every start | It had installed a checkpoint with its source's bit rot. | Every block is verified first. That reads the checkpoint once more, which was not timed; only the simulation tests it |
| seeds 11115, 22633 | one or two pages were never freed | A dead replica with a damaged footer has no known owner, so it was never resolved. | After the audit that it causes, it is dead unless it was marked as damaged |
| seed 16025 | checkpoint files remained | A failed checkpoint was removed only by the next one or by a restart. | It is removed at once |
| seed 10484 and 2 more | a panic while creating a checkpoint | Pebble panics if a directory sync fails. | That error goes to the store's failure latch instead |
| seed 10157 | a panic in a Pebble compaction | Pebble panics on a corrupt block while it elides a `SingleDelete`. | Ordinary deletes. No row of a small put used the other kind; the cost to the deletion queues was not measured, and there is no regression test |
| 2 of the first 60 seeds | a goroutine outlived the cluster | A failed `pebble.Open` leaks its compaction scheduler. | A scheduler without a permanent goroutine |

## Wrong guesses

- Four seeds reported that a single coordinator disagreed with itself. The simulation was at fault: a killed process
  runs on until its goroutines end, and applied an entry that its successor's disk never had. Its digests are now ignored.
- I expected most bugs in R16, R17 and the chunk store, the most intricate parts. None lost an acknowledged write. Both
  wrong answers came from how the client classifies errors, and all the others followed a disk fault.
- I took 1,500 passing seeds in a row for the end. Eight of the eleven bugs were found after that, most at one seed in 10,000.
- Seed 14905 was the simulated operator's mistake: it kept repeating a drain that the cluster rightly refused, because its
  own earlier drain was still in force. It now cancels that one.
- I expected a hot spot to explain a seed's cost. The profile is flat, and its largest item is the in-memory network's
  waiting at 7%. Batches took 1.95 CPU seconds per seed with `GOMAXPROCS=2`, and 1.0 with `GOMAXPROCS=1`, smaller disks and
  fewer 5 MiB writes.

## Planted bugs

Each was applied with `scripts/simulate -overlay=FILE` to seeds 1 to 30 at commit 4d78183.

| planted bug | failing seeds | reported as |
|---|---|---|
| a volume votes without syncing | 4 | replicas that repair cannot restore |
| reads skip ReadIndex | 13 | a history that is not linearizable, or a missing bucket |
| a restarted coordinator skips R16 | 9 | a coordinator that never becomes ready |
| the leader never logs `Expire` | 5 | volumes that are not empty after all keys were deleted |

## Results

| commit | seeds | failing seeds |
|---|---|---|
| d4169bb | 1,001 to 2,500 | 0 |
| 4d78183 | from 10,001, stopped after about 1,200 | 1 |
| 688d66c | from 10,001, stopped after about 700 | 1 |
| b3c7951 | 10,001 to 22,000; panics ended 3 batches early | 6 |
| 48c78fd | 10,001 to 25,000 | 4 |
| f36eb22, which has all the fixes above | 10,001 to 25,000 and 40,001 to 50,000 | 0 of 25,000 |

The second range took 11,125 CPU seconds. The first contained these events:

| event | count |
|---|---|
| faults other than bit rot and client crashes | 415,142 |
| of those, power losses of all nodes | 11,953 |
| bit flips | 77,884 |
| client crashes | 195,978 |
| recorded requests | 9,968,220 |
| acknowledged puts, and puts with an unknown outcome | 2,088,715 and 136,858 |
| completed multipart uploads, and completions with an unknown outcome | 120,285 and 4,065 |
| digest comparisons | 595,756 |
| checkpoint transfers | 12,727 |
| repair passes that moved replicas | 39,573 |
| coordinator replacements, and volume removals | 5,380 and 3,615 |
| bytes that compaction copied | 3.6 GB |

A cluster of 1,000 volumes in 10 failure domains loses one domain and then all power while 20 hosts flap. It passed all
checks in 25 CPU seconds, for 21 simulated seconds.

The race detector reported nothing in about 26 seeds at commit 4d78183. It made a seed about 15 times as expensive, and
those batches ran into their timeout.

## A hang in one of 15,000 seeds

Two later runs, of 18,000 and 11,400 seeds, each had one seed that never ended (16976 and 12694). In both, a coordinator
was stopping while Pebble started one compaction after another, so the fake clock could not advance. Six more runs of seed
16976 passed, so the hang was reproduced in a unit test instead. [metadata-storage-failures.md](metadata-storage-failures.md)
has the cause and the fix.

With the fix, seeds 100,001 to 122,000 all passed, in eight runs on successive commits from 921a867 to 2a5a78f. That alone
proves little: at the earlier rate, about one such series in four would have had no hang.

## A router that never found the leader

One of 10,000 new seeds failed at 05ca909. In seed 207709, a new coordinator became the leader while a follower's disk was
stalled. That follower named the leader, but its member list did not yet contain it. The operator's router took both from one
view, and so no longer polled the leader. A leader that a call has given up on returns only by naming itself, so every later
call failed although the cluster was healthy. A gateway uses the same router.

A view's leader now always counts as a member. The interleaving is inferred from the log; a unit test of it failed 10 times out
of 10 before the fix. Seeds 207001 to 214000 then passed.
