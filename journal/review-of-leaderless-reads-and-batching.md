# Review of leaderless reads and batching

An independent review of the read and write paths' changes between f66bc04e and b9f36146. Unless it says otherwise, each attempt ran once on separate processes of the
unchanged binary of b9f36146, in a private network namespace. Partitions were firewall rules by group ID. The machine was busy, so no time here is a measurement.

## The promise check

`tools/check-promises --seconds 600 --periods 3` ran once, with seed 1, and upgraded 33daf671 to b9f36146. **It passed**, and needed no change. The load average was 19 to 349.

| Part | Result |
|---|---|
| Faults | 32 kills, 26 pauses, 18 partitions, 10 power losses, 27 clock changes; 17 damaged, 6 empty and 5 old disks |
| History | 149,451 operations passed. Of the puts, 33,840 were acknowledged and 1,453 had an unknown outcome. |
| Longest time without an acknowledged put | 12.1 s, faults included |
| Mirrors; objects from before the upgrade | 0 of 8,639 differ; 0 of 100 |
| After the restore | 0 of 14,100 objects and 0 of 19,151 versions differ. The deep `fsck` passed. |
| Exits | No panic. One coordinator exited because of injected damage to its log. |

## The defect: one follower is reverted with its memory

A round without the leader relies on each voter's report of the end of its log. A restart cannot falsify that report, because the voter first catches up (R16). A virtual
machine that returns to a snapshot of its memory does not restart, and reports an old end in the current term.

No virtual machine was used. The follower was paused, a second process ran on a copy of its disk at its address, and that process was killed when the first one resumed.
Just before that, the other follower was cut off from the leader and 12 keys were deleted.

| Then | 33daf671 | b9f36146 |
|---|---|---|
| The leader pauses for 0.1 to 0.4 s, without an election. | No answer during the pause, and right answers after it. | **All 12 deleted keys were found** during the pause. The cluster was healthy afterwards. |
| The leader fails, and the followers cannot elect one for 1.5 s. | No answer. | **The deleted keys were found** throughout. |
| The followers elect a leader. | **It lacks the deletes.** The keys were found for about 0.2 s, until the volumes' marks stopped the cluster. | The same, for about 0.3 s. |

So the previous release did not tolerate this fault either, but needed an election to give a wrong answer. Since d0f0c28e, a late leader suffices, and nothing reports it.
The fault bounds allowed a minority with old copies, and now exclude a revert with memory. All three rows were [fixed later](bugs/reverted-follower.md).

Two earlier runs of the election case showed no wrong answer, and both were misleading. In one, the deletes reached the other follower after all, probably as retransmissions
from the killed leader's socket. In the other, the first get came 2 s after the revert, when the marks had already stopped the cluster.

## Stale gets under load

64 keys each had one writer, which put ascending numbers and deleted the key at every third step. 32 readers in 4 Go clients compared each answer, "not found" included, with
all earlier acknowledgments and answers. Every few seconds, the readers lost the leader and one follower lost the other nodes, for 1 to 3 s, while writes continued.

| Further faults | Answers | Rounds without the leader | Wrong answers |
|---|---|---|---|
| The leader is killed or paused, or the other follower restarts on an old disk. | 157,457 | 62,625 | 0 |
| The same at cluster version 2, where one coordinator, the volumes and the gateway are of 33daf671. | 99,586 | 5 | 0 |
| 6 coordinators are added and 6 removed, between 3 and 5 voters. Removals had no lagging follower. | 139,027 | 49,589 | 0 |
| 2 are added. In these two runs, a mistake in the test's firewall rules made every removal fail. | 336,800 | 199,581 | 0 |
| Control: the clients have the planted bug `get-from-short-log`. | 32,318 | 14,480 | 4,429 |

A coordinator of 33daf671 reports no end of its log, so the mixed cluster almost always waited for its leader.

## Other attempts that held

| Area | Attempt | Result |
|---|---|---|
| Lease | All volumes are killed. A present and an absent key are looked up for 37 s, with the leader paused during every second pair. | The last answer came after 29.6 s, with or without the leader. |
| Batched `Begin` and `Commit` | 600 writers increment 300 counters with `IfMatch`. The leader is killed 4 times and paused 4 times. In 5 of 8 samples, it had enough transactions to batch. | The counters add up to the 108,453 acknowledged increments. |
| Marks | All nodes are killed under 300 writers. The coordinators and registers are rolled back, and the latest slot of every mark is damaged. The cluster starts twice. | Both starts found 6 volumes ahead. With the later metadata back, all 11,842 acknowledged puts were read. |
| Marks | The same, with every mark file truncated to its first slot. | The same, with 4,317 puts. |
| Syncs in the poller | One of 3 volumes is on a loop device whose backing store fills up, during puts of 400 KB, and again of 8 KB. | The volume exited with the error of `fdatasync`. After a remount, it alone served all 49 and 1,446 acknowledged puts. |
| Access keys | 120 keys are created, 80 of them with 1,000 grants of the longest names, and 30 are revoked. One gateway and one coordinator are of 33daf671, and two coordinators lose their disks. | Each new key worked at once on both gateways. The revoked ones were refused after 5 s, and after a restart. |
| Learner | A voter returns to its disk from when it did not vote, while another voter and 1 of 3 witnesses are down. | It waited for the start quorum, and joined when the witness returned. |

## Read, but not run

| Suspicion | Why it gives no wrong answer |
|---|---|
| A round without the leader misses an entry that an earlier configuration committed. | Consecutive configurations share a voter in any two majorities, and older entries precede the configuration's own. |
| A held-back round starts before one of its lookups, or passes its result to a later round. | Joining and starting take one mutex, and a result goes only to earlier rounds. |
| A download repeats its lookup and accepts an unconfirmed "not found". | Only `openObject` uses the request that allows one. |
| An inline lookup or read skips a check. | Both call the same checks as the worker's path. |
| A deposed leader counts an acknowledgment that a learner has forgotten. | Unless the leader of the highest term reports, the learner still fences the terms, with the start quorum. |
| The index of access keys outlives a checkpoint's installation. | It belongs to the database that is replaced. |

A mark's call to a volume that was not live had come to count as failed, whereas it used to reset the count. After 10 such calls, the first writes after the volume's
return could be acknowledged without its mark. That was found by reading. The count is reset again, and `TestWritesWaitForAVolumeThatReturnsAfterItWasDown` checks it.
A later test showed that this was not enough, because no write calls a volume that is down. The leader now probes each failing volume at every heartbeat interval.

## Not covered

- A restore while rounds end without the leader. The lease that protects it was tested alone, and the promise check restored a stopped cluster.
- The promise check on any commit after b9f36146.
- Marks in rounds with hundreds of volumes. With at most 8, no round pauses.
- A promotion that commits while the learner restarts.
