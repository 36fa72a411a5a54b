# Review of the request path and of changed tests

A model that wrote none of the code read `client`, `gateway`, `routing`, `rpc` and `coordinator/txn` for wrong answers,
and compared every changed test with a603ce5. Each fixed fault has a test that failed before the fix.

## Fixed

### The slow retry of a fast put applied again

A put of one chunk that arrives within a minute stores no link. Its retry learns the request ID only at the end of its
body, and restored a deleted key if the outcome had expired by then (`TestLateRepetitionOfAFastPutTakesNoEffect`).

| option | verdict |
|---|---|
| A link or a second index entry for every put | Work in each commit. |
| An ID without the MD5 from cluster version 1 | A retry that crosses the raise would apply twice. |
| Refuse small bodies that are slow | Protects only the retries that start early, or refuses ordinary mobile uploads. |
| Look at the key's current version | A delete leaves no trace. |
| **The slow write holds all outcomes, and asks for its own as of its start** | Chosen. |

The options were compared by reasoning. A hold is one flag per generation, which delays its removal by 30 minutes.
Other requests skip expired generations, so they probe no more filters than before. Where slow uploads never stop, 45
minutes of outcomes are kept instead of 15: at 25,000 puts a second, an estimated 135 MB more of filters on each
coordinator. The hold must end, so a body of at most 8 MiB that takes over 30 minutes is refused, also on its first
attempt. The field is logged, so cluster version 0 keeps the fault.

### A late first renewal counted as if it had been on time

A retry began 11 minutes after a copy, and could not reach the cluster for 5 minutes. The outcome expired, the first
renewal found nothing, and the deleted key returned: the limit of 8 minutes assumed an earlier renewal. The first one
now has 2 minutes, and a failed one is repeated after 5 s. The first guess was a video, which was safe only because its
upload's lease expired.

### A new client took whichever cluster answered first

It did so also while its own cluster was electing a leader, and took a replaced cluster if that was nearer than the restored
one. Before its first choice it now compares the volumes that all configured addresses list. It waits, 1 s at most, only
for an address that the candidate does not list as a member, so a correct configuration costs nothing.

## Not fixed

- A `client.Config` in an unexported field prints its secret. Package `fmt` calls no method there and prints any string
  by reflection. Only a pointer would hide it, and that breaks every program that sets or reads `Secret`.
- A struct that embeds `client.Config` inherits its `MarshalJSON` and `Format`, and so omits its own fields (read).
- A new client takes a foreign cluster if every configured address of its own is down.

## Suspicions that reading refuted

- A void position or `ABORTED` hiding an earlier attempt's effect: only `MutateAtPosition` returns that code as an error,
  and its caller remembers the unknown outcome.
- A put that begins behind a position, a position of an earlier term, or an abandoned part that replaces a completed one.
- A deduplicated put caching its payload: the entry has the ID of an aborted transaction, which no row names.
- `${filename}` evading a policy or injecting a header: the policy is checked after the expansion.
- Signature Version 2 reaching the new ACL and configuration operations through unsigned parameters.

## Changed tests

The comparison covered the diffs of `test/faults`, `test/simulation`, `test/history` and `spec`, every test function that
was deleted or lost an assertion or a constant, and each original reproduction beside its regression test.

| change | verdict |
|---|---|
| Simulation: a replacement volume joined its predecessor's domain | **Narrower, restored.** No replacement changed the layout of domains any more. It takes the next domain again, and a domain that has only lost volumes left gets one more (`refillDomain`). Without that, 1 of 100 seeds never became healthy, as R21 says. |
| `consensus.TestPowerLossOfAllNodes` needs 2 of 3 witnesses; the simulation runs `coordinator resume` after most witnesses were destroyed; so does `TestServiceResumesAfterLossOfLeaderAndWitnessMajority` | **Weaker in availability, as the promise is.** The old behaviour let a replaced cluster answer. Every check of data is unchanged. The simulation's exception now matches only a message that has the witnesses' addresses, on which its check of live machines depends. |
| `consensus.TestCommitNeedsEveryVoterOrTheWitnesses`, `TestDeleteThatCommitsLateRespectsDeadlineAndGrace` | Reads of the written key must now fail, and others succeed. The old expectation was the fault. |
| `TestCorruptCoordinatorRebuildsByItself` | Stricter: the same damage, no manual wipe, and the rebuilt member leads. |
| Power loss during a stalled sync; planted bugs as hooks | Stricter; the same three bugs and the same violations. |
| `spec`, `test/history` | Only additions and import paths. |
| 8 test functions that no longer exist | 6 are renamed or replaced, one of them stricter, 1 defers a put as R23 requires, and 1 went with its function. |
| `repair.TestOverlapIsScannedOnlyIfItCanHaveChanged` lost its case for damage | The scan no longer covers damage. `coordinator.TestUnderReplicatedChunkCountsOnce` still checks the result. |
| Discards, dead replicas in `fsck`, the old disk's byte count, the log header's version, the idle store's `Stat` calls | As strict, for the new rules. |
| Moved reproductions | As strict or stricter; two skips are gone. `TestRestoreSucceedsAfterTermExhaustion` became a bound on the term, so no test restores after such a registration. |
| Reproductions that were not moved | 4 controls, 2 of HTTPS timeouts and 4 of load, of which the oversized ETag has deterministic replacements. |

## Later changes

A second review read the Go changes from a4c77a6 to f53eef8 for lost data, wrong answers, deadlocks and incompatibility
with the first release, and found none. It rests on reading, not on load.

| suspicion | why it does not hold |
|---|---|
| The cached index of access keys keeps a revoked key. | The change count is read before the iterator exists, and raised before the batch counts as applied. A gateway computes its digest from the keys that it holds. |
| A dropped key queue that is still watched removes its successor of the same name. | An empty queue has no stalled entry, so nothing advances it. |
| A rewrite of the Raft log drops entries. | The tail loses only applied entries, and the flush comes first. |
| The first release misreads the sentinel, a rewritten log or a checkpoint's garbage time. | Its recovery ignores bytes after the records, accepts a reset with entries, and skips a number that is no segment's ID. |

One limit remains: only the Raft loop rewrites a truncated log. An append by a joining coordinator fails instead.

| changed test | verdict |
|---|---|
| `TestDamagedUncommittedEntryStopsItsOnlyHolder` | As strict: a bit of the same record, and the same assertions. |
| `TestCompactionRecyclesSegments` | As strict. The old comparison would now hold without recycling. |
| `TestRecoveryDelayDoublesWithEachFlapAndIsForgotten` | Stricter: it also checks when `IsFlapping` is set and cleared. |
| Simulation: offsets of damage to a log segment | 9 of 10 are drawn as before. The rest also cover the padding and the sentinel. The added draw changes the damage of existing seeds. |
