# Review of the coordinators' new rules

R17 to R20 were built at the same time, and each was modelled alone. This review read consensus, the metadata store, the
state check, the pinned files and the volume's erasure path against the rules' wording, and looked at how they interact.

## Found and fixed

Each has a test. Those of the first four were run before the fix, and failed.

| fault | cause | fix |
|---|---|---|
| A copy of a damaged store was verified by its source alone, and the two outvoted the only healthy voter. One voter could also outvote a member that was catching up. | Until a member has replayed its log, its status lists the initial members. In a cluster that has grown from one coordinator, that one was "all other voters" and "a majority". | A member acts on a comparison only while it knows a leader. |
| One `Report`, Raft or witness message with the last term stopped all three coordinators. | Only registrations had a limit. | One message raises a term by at most 65,536, and then has no other effect. |
| A file that the process itself was removing, renaming or replacing looked deleted, and all writes then waited for every change in progress. With a stalled simulated disk, Pebble would wait while holding its mutex, which stops a fake clock. | The pins were updated after the system call. | The search skips the paths of changes in progress. |
| A deleted file was never restored if its directory was on another file system than the data directory. | The copy was renamed from the root. | It is made in the file's own directory. |
| An empty voter counted as verified when another was removed. | A store before the raise is verified, and an empty one is at version 0. | The removal needs a sample from each. |
| After a rollback to before the raise, `status` said that requests were refused, although they were answered. | Nothing about a mark can be logged at version 0. | It says that the answers come from the old metadata. |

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

- A segment that is truncated in place under a running coordinator, as by `copytruncate`, is noticed only when it is read. On
  all coordinators at once, that loses the unflushed metadata. No descriptor holds the content, so the repair would be to
  flush the store and write the log's tail again from memory.
- A holder of the secret can still exhaust the terms with 256 messages, or give the witnesses a position that no log reaches.
- A store that was copied under the first release counts as verified at the raise. A damaged store and such a copy outvote
  the third voter, which keeps its own as evidence.
- If the log of a grown cluster's first coordinator is damaged before its store has flushed the new members, it takes itself
  for the only voter and does not rebuild. Starting it on an empty directory works.
- With one voter silent since the election, one clock that is behind dates the entries. Dates still rise per key.
