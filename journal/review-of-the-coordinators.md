# Review of the coordinators' new rules

R17 to R20 were built at the same time, and each was modelled alone. This review read consensus, the metadata store, the
state check, the pinned files and the volume's erasure path against the rules' wording, and looked at how they interact.

## Found and fixed

Each has a test. Those of the first four and the last three were run before the fix, and failed.

| fault | cause | fix |
|---|---|---|
| A copy of a damaged store was verified by its source alone, and the two outvoted the only healthy voter. One voter could also outvote a member that was catching up. | Until a member has replayed its log, its status lists the initial members. In a cluster that has grown from one coordinator, that one was "all other voters" and "a majority". | A member acts on a comparison only while it knows a leader. |
| One `Report`, Raft or witness message with the last term stopped all three coordinators. | Only registrations had a limit. | One message raises a term by at most 65,536, and then has no other effect. |
| A file that the process itself was removing, renaming or replacing looked deleted, and all writes then waited for every change in progress. With a stalled simulated disk, Pebble would wait while holding its mutex, which stops a fake clock. | The pins were updated after the system call. | The search skips the paths of changes in progress. |
| A deleted file was never restored if its directory was on another file system than the data directory. | The copy was renamed from the root. | It is made in the file's own directory. |
| An empty voter counted as verified when another was removed. | A store before the raise is verified, and an empty one is at version 0. | The removal needs a sample from each. |
| After a rollback to before the raise, `status` said that requests were refused, although they were answered. | Nothing about a mark can be logged at version 0. | It says that the answers come from the old metadata. |
| Segments that were truncated in place under all running coordinators went unnoticed. After a restart 9 of 9 keys were unreadable. | Writes and syncs of a truncated file succeed, and no descriptor holds its content. | The member flushes its store and writes the log's tail again from memory. |
| A store that was copied under the first release counted as verified at the raise. | That release writes no record. | It does number the store's directories, and all but the first are copies. |
| A grown cluster's first coordinator did not rebuild if its log was damaged before its first flush. | Its store listed no other voter. | Applying a change from or to a single voter flushes the store. |

Options for noticing a truncation, none of them timed: the size from the stat that follows each sync is not enough, because
the next write restores it and leaves a hole. The block count depends on the file system. Reading the header back costs a
system call per sync. A sentinel byte beyond the records makes the size sufficient. It moves ahead by half of the segment's
length at a time, for one write and one read. Placing it at 16 MiB at once would make every start read that much per segment.

Options for the voters: taking them from the store's own applied state still trusts a checkpoint that may predate a change
of members. Waiting for a leader costs nothing, because no read, erasure or removal happens without one.

Options for the terms: a ceiling lets a message at the ceiling make the next election's messages illegal. Refusing a
distant term strands a new witness, which starts at term 0. Limited steps have neither boundary. A witness that has taken
only a step must fail the call, since any reply with the logged register counts towards the majority.

A wrong guess: the first test of the voters passed. The source's old recount outvoted the copy before the two could match,
which is the same fault in the other direction. The source has to recount first.

## Refuted

Only the first was tested; the others come from reading.

- Coordinators that start without their mounts, and later on them again, lose nothing, whether one, most or all do so.
- An entry cannot follow the raise with the old version: the loop takes every `Ready` before it proposes commands.
- An old volume cannot erase on one answer after the raise. Its heartbeats are refused, so it asks nothing.
- A deposed leader cannot make a volume ahead, because its command never commits.
- A resumption needs an intact majority, which holds every committed entry.
- Log damage that is found while running causes a rebuild at the next start, which reads every segment.

## Not fixed

All come from reading.

- A table or manifest that is truncated in place under all coordinators needs a backup: no memory holds its content. A log
  that is truncated under a member outside Raft, or just before a crash, is rebuilt from the others or lost.
- A holder of the secret can still exhaust the terms with 256 messages, or give the witnesses a position that no log reaches.
- With one voter silent since the election, one clock that is behind dates the entries. Dates still rise per key.
