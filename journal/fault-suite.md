# Checking the promises from outside

The unit tests and models check rules that their authors had in mind. The fault suite checks only what a client can see,
plus the state in which the cluster ends.

## How faults get into a process

| option | verdict |
|---|---|
| network namespaces, iptables, device mapper | need root |
| a TCP proxy per pair of nodes | nodes learn one advertised address for each peer, so a proxy cannot tell who dials |
| a second `main` package | repeats the wiring, and can drift from the real binary |
| a build overlay with 3 substitutions | chosen first, and it also planted the bugs; it replaced source text, so any move or rewording of those lines broke the suite |
| hooks that a variable enables at run time | a release binary could be told to skip a sync |
| hooks behind the build tag `faulthooks` | chosen; without the tag they are constant false, and a test searches the binary for their strings |

A fault is a marker file that a node tests at each packet or sync. With a control socket or a polled file, a partition
would begin at a slightly different time in each process, and "no put called after this moment succeeds" could not be
asserted.

The first version wrapped only the network that `runNode` builds. The gateway builds its own, so a put succeeded across a
partition, and the test for the planted 2-vote commit passed for the wrong reason. Running every planted-bug scenario on
the correct binary too is what exposed this. Likewise, the standalone checker first passed a run in which every S3
request had failed in DNS; it now requires acknowledged puts on each path. The corruption test first expected a log line
that a deep check does not write, and now expects repair copies.

## Keeping Porcupine tractable

With 48 workers on 3 hot keys, a key had up to 28 concurrent operations. Even with the reads of a version taken in call
order, 199,439 operations took 5.5 minutes and left 3 of 807 keys undecided. Those 3 were then shown linearizable with
narrowed intervals. The remedy is in the workload: one hot key per 5 workers, replaced after 600 uses or 10 unknown
outcomes. Reading all keys and checking 95,560 operations now takes 18 s. A timeout counts as a failure.

## Small machines

On 2 busy cores, a 5 MiB write every 1.5 s displaced the other requests: one scenario needed 94 s for 2,491 operations,
and the suite would have exceeded the timeout of `go test`. Large writes are now also limited to one per 300 operations,
and such a machine runs one mixture instead of three.

## The early vote on a loaded machine

With 3 copies of the suite on 2 cores, the planted vote before the sync went undetected in 4 of 6 runs. A power loss exposes
it only if an unsynced vote has already committed. The slow sync leaves 100 ms for that, and a commit took longer. A longer
delay would only move the limit. A fifth power loss now follows a put whose sync is stalled until the kill, selected by the
key in its footer, so the commit has as much time as it needs. Under the same load the bug was detected in 9 of 9 runs, and
the correct binary passed 9 of 9.

## Separate machines

3 coordinators, 5 volumes and a gateway ran on virtual machines with 2 cores each, with buffered writes to ext4. The checker
had a tenth machine. Each row is one run.

| faults | operations | longest time without a put | safety |
|---|---|---|---|
| power loss of each coordinator, of a volume, of all coordinators (5 times) and of all volumes | 199,439 | 2.0 s | held |
| power loss of all 9 nodes at once, 15 times, each for 1 s | 95,560 | 1.8 s | held; no volume needed an audit |
| 9 partitions of 5 s, 4 of them one-way; clocks moved by up to a year and back; power losses; full file systems | 114,967 | **47.5 s** | held |
| the same partitions and clock changes, after the fix below | 111,193 | 5.6 s, with no majority for 5 s | held |

The planted vote before the sync was **not** detected there: not in 8 power losses of all nodes, and not in 4 of all volumes
with disks limited to 150 operations a second. That power loss kills the processes before it drops the cache, so a sync
that has begun probably completes. A build that omits the sync was caught at the first power loss, with a key that had
lost all 3 replicas. These runs therefore show that the syncs exist. That they precede the vote is shown by the local
suite, in which a kill interrupts a sync.

## What was found

**A leader that named another node as the leader.** After the partitions had healed, reads worked and every write failed
with "no leader answered", until a restart moved the leadership. Each member recorded the sender of a Raft message as the
address of the message's `From`. But etcd/raft forwards a ReadIndex request with its origin in `From`. A request that was
held up on an old connection reached a deposed leader, which forwarded it to the new one: its origin. That node overwrote
its own address, and nothing corrected it, because a node sends itself no messages. The effect appeared only at its next
election. An address is now learned only if it hashes to the ID. The first guess was the clock change 2 s before the outage.

The checker had passed that run, because the history was valid and the cluster recovered in the end. It now bounds the
longest outage. Two runs of the local suite had missed the bug.

**A documented promise that was too strong.** The protocol's description said that a timed-out put never applies after a
later delete. An empty put, held in the network while its client timed out and another client deleted the key, did
apply afterwards. That history is linearizable, and no server can order a request that it has not yet received. R4 covers
prepared transactions only, and the documents now say so.
