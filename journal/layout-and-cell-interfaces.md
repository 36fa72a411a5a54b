# Interfaces for other chunk layouts and for cells

Erasure coding stores a chunk on up to 12 volumes, and cells divide the keys among several Raft groups. This change
prepares both without changing a format or a behaviour.

## Problem

- `protocol.ReplicaCount` had 72 uses in 40 files. Some meant a chunk's width, some a quorum of volumes, and some the
  fault bound. Further code had the literals 1, 2 and 3, such as `readableCount <= 1` and `totalBytes / 3`.
- Eight conditions tested `Prepare.Replaces` for nil. A third kind of transaction would have passed all of them as a
  client's write: it would have taken a key lock, and a client could have committed it.
- The client had one router, and no call said whether it concerns a key, a setting or all keys.
- The layering test listed six subpackages as layers of their own, which hid the imports that point up.

## Decisions

**The zero `Layout` is three replicas.** If it held the numbers of shards and of required shards, a zero
`ChunkRow` would have no shards. `checkChunk` would accept it instead of reporting a broken invariant, and it would be
encoded without replicas. The two numbers are therefore offsets from the smallest layout that meets the fault
bound. That also suits rows and messages that record no layout.

**`PerShard[T]` is an array with its layout.**

| Option | Result |
|---|---|
| Slices | Not built. A decoded row would need an allocation, and so would each chunk of a scan. A slice is no map key, which the overlap scan needs, and a copied row would share its replicas with the original, which `setChunk` still needs unchanged. |
| An array of `MaxShardCount` and the layout | Chosen. No allocation, comparable, copied by assignment. A row grows by 16 bytes in memory for each further shard, so measure again when the bound becomes 12. |

**`StoredLayout` marks what assumes one layout.** The row format records none, and the counts of chunks and the drain
checks are derived from per-volume counts of replicas. Deleting the constant makes the compiler list those places.
The linter forbids `ReplicaCount` outside tests and tools.

**A transaction's kind is derived, not stored,** so no format changes. The two places that dispatch on it have switches
that the linter checks. The others ask `IsClientWrite`, which is false for a new kind.

**The cell is a parameter of the client's calls.** Deriving it from the `Owner` of a mutation was rejected: a bucket's
mutation has an owner without a key, and most steps of an upload have none. Calls that need every cell use
`getSoleCell` until they have a rule for merging results.

**Command scopes.** `Prepare`, `Commit` and `Expire` count as changes of a key, although a repair copy and some tasks
change none, because each can. `RefuseRequest` does because it stores the outcome of a key's request. `EnableFeed` and
`DisableFeed` are settings. Suspensions of lifecycle rules and the repair settings are local to a cell.

**Imports.** Signatures and S3's error codes moved to `internal/s3`, the consensus messages to `internal/protocol`,
`quorum` to its own layer, and `retry` below `internal/rpc`. `base/monitor` takes an interface instead of `rpc.Secret`.

## Checks

With `PutLayout` and `StoredLayout` set to 5 replicas and `MaxShardCount` to 5, and no other change of the product, one
run of an in-process cluster of 9 volumes stored objects of one and two chunks, read an object that lacked 4 replicas,
repaired those and 2 dead volumes, deleted the object and passed `fsck`. That run is not in the suite.

Allocations per operation, in 3 alternating runs each. The machine was too busy to compare times.

| Operation | Before | After |
|---|---|---|
| `BenchmarkApply`: `batch=8`, `batch=64`, `deletes`, `versioned` | 37, 34, 41, 38 | 37, 34, 41, 38 |
| `BenchmarkApplyCopy` | 24 | 24 |
| `BenchmarkRead`: cached, uniform | 7, 9 | 7, 9 |
| `BenchmarkSelect` | 1 | 1 |
| Put of 4 KiB, whole in-process cluster, around the client's change | 1,317.6 to 1,317.9 | 1,317.7 to 1,317.9 |
| Get of 4 KiB, likewise | 99.2 to 99.7 | 99.2 to 99.7 |

The first version of the client's change cost one allocation per put. It kept the cell in `finalStep`, and escape
analysis does not tell the fields of a struct apart, so the step's closures moved the whole put to the heap.

## Still specific to replicas

- The row format, and `checkVotes`, which expects one checksum from every volume.
- A volume's copy reads one source, and cannot reconstruct a shard.
- The rules of R21 in `placement/domains.go`.
- `selectWritable`, `CheckMaintenance` and `isAllowedInMaintenance` keep one shard outside maintenance, not
  `CountRequired`.
- `ChunkCounts` names its fields after 2, 1 and 0 readable replicas, and its first count is only an upper bound for a
  layout with more than 2 redundant shards.
- `chunkio` has one codec, and the chunk cache's key has no cell.
