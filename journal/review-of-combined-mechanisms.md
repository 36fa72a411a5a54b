# Review of reads, writes, zones and stripes in combination

An independent review of the places where two mechanisms of 37b44834 meet. It read the code first, and then ran each case once on separate processes of the unchanged binary, on one busy machine.
The deletion grace was 1 s, and the gateway had no cache. Cases marked * ran on later commits. **No case lost an object or gave a wrong answer.**

## Finds

| Pair | Observation | State |
|---|---|---|
| Stripes, Object Lock and a restore | A held version was converted, backed up, released and deleted. After the restore, `fsck` called it lost, but `lock discard` and `retained release --force` were refused for good. | [Fixed](bugs/discard-refuses-former-replicas.md), and retested |
| Stripes and zones | 8+3 stripes on 12 volumes were regrouped into 3 zones. `status` was healthy, and one dead zone failed 30 of 30 gets. | [Reported by `status`](bugs/stripes-too-wide-for-domains.md), and retested. The exposure remains. |
| Stripes and a zone that is gone | Two zones hold 8 of 9 fragments, so the documented drain never ended. `status` blamed the space, with 975 GiB free. | The manual and the message are corrected. |
| Stripes and S3 clients | `rclone copy --metadata` got 501 for every converted object, because it passes the class on. | [Fixed](bugs/copy-of-striped-object-refused.md), and retested |
| Conversion and repair * | On 8 volumes at 65%, a new rule filled all to 90% in 15 s. A dead volume then left 134 chunks degraded until a backup. Without the rule, it was repaired within 40 s. | [Fixed](bugs/conversion-takes-space-of-repair.md), and retested. A cluster at 70% now needs about 10 backups to convert everything, instead of 4. |
| Stripes and the counts of `status` | One stripe without fragments also counted as 2 degraded chunks. The estimate assumes 3 shards. | [Open](../docs/known-issues.md#missing-warnings) |
| Equal signatures and an election | `bench` sends no invocation ID. With 25% deletes on 300 keys, 34 deletes in 180 s got 503. The log's stages point to R28's refusal of an aged signature. One was logged as `ClientDisconnected`. | The refusal is documented, and `bench` is unchanged. The log's code is fixed, and was not retested. |

All but the last involve stripes, and none their data path. The first two came from reading, and have one cause: a rule for replicas was extended to stripes, but not the evidence that it needs.
Nothing marks a former replica as damaged, and a limit that was relaxed so that repair ends also served as the test of health. The latest backup nearly always names former replicas that have since been freed.

## Matrix

H held in a run, B broke, r was only read, and an empty cell was not tried. The columns are the other mechanism.

| | Moves | Locks | Expiry | Notifications | Restore | Rollback | Upgrade | Zones | Stripes |
|---|---|---|---|---|---|---|---|---|---|
| Gets without a leader, grouped rounds | H | r | r | | r | r | H | H | r |
| Marks | r | r | | | | H | H | r | H |
| Batched and group commits | H | r | r | | | | H | H | r |
| Durable writes of a volume | | | | | | | H | | r |
| Adaptive cores | | | | | | | H | | |
| Upgrade | | H | | H | | | | H | H |
| Zones | H | | | | | | H | | B |
| Stripes | H | B | H | H | H | H | H | B | |

## What held

| Case | Result |
|---|---|
| 2 cells of 7 volumes convert all versions after 1 s, and expire noncurrent ones after 6 s, in a bucket with legal holds and a webhook. For 240 s, slots move, backups run, and a node is killed or paused every 4 to 11 s. | 44 of 44 moves, 4,425 puts and 10,082 gets and ranges succeeded. Every held version was intact. Each put had one sequencer, and no conversion an event. The deep `fsck` was clean. A repetition of 180 s on 90854c4c passed too. |
| * 2 cells in 3 zones serve `bench` through S3 and the Go client, on 300 keys each. Leaders are paused 73 times for 0.1 to 1.5 s and killed 14 times, during 49 moves. | About 1.5 million operations had no wrong answer. The gateway ended 3,833 rounds without a leader. |
| All nodes of a cluster with 3 volumes share one XFS, ext4 or Btrfs file system, which is shut down without flushing its log under puts of 100 B to 3 MB. 5 times each. | All 2,618 acknowledged puts that had not been deleted were read. No checked delete was undone, and no volume needed an audit. The loop device keeps what reaches it, so this does not test a disk's cache. |
| The file system of the leader and of one volume is frozen for 38 s under a light load. The leader then ran on 1 core. | No request failed. The slowest put and get took 1.04 s together, and `status` named the disk. |
| * 33daf671 is upgraded, rolled back and upgraded, node by node, under 200 callers of each release's Go client. | No error and no wrong answer in about 1.3 million operations. The load ended during the second upgrade. |
| * The cluster version is raised under 256 callers, and all nodes are killed afterwards. | No error and no wrong answer. The mark changed its format during the load, and the cluster restarted. |
| A new gateway asks for locks, transitions, bucket tags and notifications at cluster version 2, from an old and from a new leader. | Each was refused. The old release then read the data and a new backup. |
| The old `watch` and `mirror` continue from the new ones' files. | Both resumed. |
| After the raise, an old volume, gateway and command line return. | The volume, and every read and write of objects, were refused. So were changes of buckets and keys, and `fsck`. The old `bucket lifecycle show` omits transitions. |
| All coordinators and registers are rolled back to before a conversion whose replicas have been freed. | 7 volumes were ahead. After `volume dismiss`, all 21 objects were recovered and reinstated. |
| A volume with former replicas is drained and removed, and 3 others stop. | Gets used the remaining former replicas, and `fsck` called the one other chunk unreachable. |
| * Parts of 1 and 5 bytes become 3+2 and 8+3 stripes. 2 volumes stop, and a backup from before the conversion is restored. | Gets, ranges, repair and recovery were right. |

## Only read

| Suspicion | Why it is no defect |
|---|---|
| A new command changes a lookup's answer without declaring its key, so a get without a leader misses it. | Locks, discards and finished transitions name their key. Slot commands and settings block every lookup. |
| New volumes change a stripe's domain limit, but not the count of shared chunks. | Each change of a shape's limit starts a recount. |
| A read error counts as an intact fragment before former replicas are dropped. | The volume reports every fault as damage. |
| A backup is recorded beyond its content, or before its file is durable. | The mark comes from the verified file, and the record follows the directory's sync. |
| A synchronous write acknowledges a record whose earlier pages are unsynced. | Such a batch takes the separate sync. |
| Chunks of two cells share a cache entry. | The key has the cell, the size and the checksum. |

## Later commits

The product commits from 37b44834 to 90854c4c that concern these mechanisms showed no new fault, and none changes cluster version 2.

| Changed test | Verdict |
|---|---|
| 8479172f prunes the history check by the order of listed versions. | As strict. It only rejects steps, and no legal ones: versions are only prepended, and a used ID stays used. |
| aaf76d13 extends the windows of the recovery time to 300 requests. | **Weaker** below 3,000 requests per second: a window tolerates about 3 late requests, where one of under 100 tolerated none. The benchmark still prints the former figure. |
| 772384ef creates the writes in doubt with 100 Go clients. | The assertions are the same. It closes those clients, so it no longer measures a killed gateway. |
| 810a722a and 2f4072fb share setups, and wait for a restarted volume. | As strict. |

## Not tried

Partitions, real round trips between zones, full file systems, marks with hundreds of volumes, and a restore while rounds end without a leader.
