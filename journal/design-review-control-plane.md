# Design review of the control plane

All production code of `consensus`, `coordinator`, `metadata`, `placement`, `routing`, `recovery`, `backup`, `fsck`, `dump`
and `manifest` was read against R1 to R17, and searched for duplicates and dead code. The simulation was read in part.

## A bug: log time stood still without writes

A new leader continues from the log time of the last command. In a cluster without writes, every election therefore restarted
all leases, the deletion grace and the 24 hours of a multipart upload. With a change of leader every 30 s, a volume still held
2,621,440 bytes of an abandoned put after 5 minutes, and would have held them for as long as the changes went on. The simulation
missed it because its clients write throughout the faults.

| option | verdict |
|---|---|
| followers advance log time by their own clocks | Not built. A restart of all coordinators would still lose the time. |
| always log the time | Not built. An idle cluster would sync its logs forever. |
| log `Expire` once a second while a task is scheduled or a deletion is queued | Chosen. No format changes, and a term loses about a second at most. |

The cost is one entry a second for 10 minutes after a delete, for 24 hours after a multipart upload begins, and until a lost
volume with queued deletions is removed.

## A bug: an inventory entry larger than a message

An entry held all chunks of its object, and a client that is short of memory writes small chunks. With one object of 278,528
chunks, the reply exceeded the 16 MiB limit of a message and `stat` failed with "connection failed: EOF". `fsck` lists the same
entries. Both requests now take an optional `max_entry_bytes`, and `fsck` gets the other chunks from lookups of the same version.
Truncating without that field was rejected, because an older `fsck` would then pass an object of which it had checked a part.

## No defect found

- **ReadIndex in one round trip.** A member publishes its term and commit index before any message or `Apply` that depends on
  them, the nonce excludes replies to an earlier replica, and the majority is that of the leader's voters.
- **Lookups that skip `Apply`.** Each command without a scope writes only rows that no lookup reads.
- **Repair pacing.** A batch always fits its volume's window and the pacer's burst, so neither wait can hang.
- **Deletions on an old disk.** Every restart raises the epoch, which causes a delivery with the queue positions.

read-index.md says that the copy of an upload's chunk names no key. Repair does name it, unless the upload has been removed, so
that stale lookup could not occur with today's repair. The guard stays, because `Apply` does not require the key. The randomized
test had come to cover only copies without a key, and now draws both forms.

## Changed

- The leader's key queues, the lock queues and the write scopes had their own lists of the commands that lock or write a key.
  They now share `GetLockName` and `GetWrittenName`.
- The floor left `join.go`, and the replay of the local log left `log_copy.go`.
- Removed: the proposer's wrapper with an unused field, `WaitForOutcome`, and the simulation's copy of `async.Sleep`.
- Four wrong comments were corrected.
- A starting coordinator logs why a peer does not answer, such as a wrong cluster secret. `status` shows no lag for the leader,
  and `stat` names an absent bucket.

## Not changed

| finding | reason |
|---|---|
| `Resolve` refuses a whole batch if one owner has no bucket, and `Begin` does not check the bucket | The client validates it first. |
| a coordinator serves no reads under a leader that predates the `ReadIndex` method | From reading, not tested. It affects only an upgrade from before 487f87c, and the older members still serve. |
| a removed coordinator logs that it is no member only if it has applied its removal | Telling it would need a new message, and the operator stops it anyway. |
| the leader counts a volume as live if it sends heartbeats but cannot be dialed, so no repair starts | `status` and an alert report it, and its replicas are intact. Acting on it changes the liveness rule, and one blocked link from the leader could start a needless repair. |
| only tests use `ComputeDigest` and `InspectStore` | The simulation needs them from another package. |
| only tests name `ProblemDamaged` and `ProblemUnreachable` | They list values of the JSON output. |
| several packages have a short `addGauge` closure | A shared package would be no shorter. |
| `raftlog` does not use `disk.ListNumberedFiles` | It must refuse a malformed segment name, which that function skips. |
| backup and catch-up both read checkpoint parts | They differ in retries, concurrency and destination. |
| `describeRow` has 50 lines | It is one flat case per table. |
