# Rules, schema and store as three packages

## Problem

`metadata` was one package of 54 files. A mutation needed a case in five switches (execution, validation, written key,
write scope, prefetch), and four of them had a default that did something plausible. Every log entry was split three
times, and its commands were parsed twice, once by a hand-written field walker. An unknown command or field was skipped:
a delete that named a version deleted the current object.

## Decisions

- **One table, typed by generics.** An entry names the getter of its oneof case, and the table finds the field by
  reflection at start. A command pays one map lookup, when it is decoded. An omitted `describeWrite` means "anything",
  which is slow and never wrong.
- **`state` sees storage through two small interfaces.** Rows are read with free functions of `schema`, so the same code
  serves `Apply` and queries. A struct that embedded the reader would have had to point to itself.
- **`consensus` keeps the decoded entry** from the append to `Apply`. The Raft loop reads write scopes from a compact slice
  that the decoding worker has prepared.

## Versions of fields

| option | result |
|---|---|
| each table entry lists its newer fields | Rejected. A forgotten field, or one in a shared message such as `Digests`, would be logged at version 0 and ignored by the first release. |
| a frozen list of what version 0 has | Chosen. Whatever it lacks needs version 1, with no further code. |

The check walks the encoded bytes, so it also sees fields that this program does not know. It took 0.4 to 1.1% of the CPU
profile of `BenchmarkApply`.

"Stop at anything unknown" and "version 0 is the first release" conflict: that release's leader logs what it does not
know, and its entries look like ours. At version 0 we therefore do as it does, and clear the fields that only we know.
Keeping them as unknown bytes would store the same rows, but they would become visible after a restart, on some
coordinators only. From version 1 on, no leader proposes such a command, so meeting one stops the coordinator.

Wrong guess: that a command without an operation is unknown too. A script of invalid commands showed that it is merely
invalid, and it keeps its refusal.
