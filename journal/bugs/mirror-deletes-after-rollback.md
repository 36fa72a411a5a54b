# The mirror deleted the only copies after a rollback of its source

Found by independent testing of dc80f07. The source was reverted to a snapshot, and the mirror exited with 8. Once the
feed had discarded more events than the rollback had undone, the same command deleted 20 of 20 photos that only the
destination had, and exited with 0.

## Cause

A cursor before the start of the feed has no digest to compare, so it is "expired" in every history. The mirror took
that for an intact source, because the feed's ID survives a rollback.

## Fix

The state file has a *checkpoint*: the end of the feed and the mark (R20) of the same snapshot. A coordinator verifies
it by its digest while the feed has that, and afterwards by the mark, since the IDs of terms are kept for ever.
`verifySource` runs between each read of the source and the write that it causes, and saves the advanced checkpoint
first. A refusal is saved too, and lasts until `--resync`. No log command changes, so this works at cluster version 1.

Rejected without being built: saving only the refusal misses a mirror that is stopped throughout. Refusing every expired
cursor would stop a mirror that has merely fallen behind. Verifying the cursor is not enough, because a visit copies a
key's current state, which can be far ahead of it.

## Tests

`mirror.TestRollbackIsRefusedAfterTheCursorHasExpired` and
`mirror.TestStateWithoutCheckpointResumesUnlessItsCursorHasExpired`.

## Cost

Each visit waits for one read of the feed and, if the bucket has changed, one synced write of the state file. Concurrent
visits share both. A state file of an earlier release whose cursor has expired proves nothing, and needs `--resync`.

## A rollback with memory

The first fix was incomplete. A rollback that also reverts the leader's memory keeps the term's ID, so the mark accepted a
checkpoint that the source had lost. A mark now only refutes. The proof is that a running coordinator has itself verified
or returned the checkpoint, because such a rollback reverts that memory too. Each keeps the last 8 checkpoints of 4,096
readers, and the client asks every voter. Without a proof the mirror exits with 8. It waits while a voter is silent.

Keeping the digests of discarded events would survive restarts, but needs a new disk format and has no bound.

Tests: `metadata.TestExpiredCheckpointIsRefusedAfterARollbackWithinATerm`,
`mirror.TestExpiredCheckpointThatNoCoordinatorRemembersIsRefused` and `mirror.TestOneOfThreeCoordinatorsVerifiesAnExpiredCheckpoint`.

Cost: a mirror can need `--resync` if a coordinator restarts while the mirror is stopped and falls behind its feed.

## The model

`spec/mirror` has the checkpoint's rules. The rule of dc80f07 (`WITHOUT_EXPIRY_CHECK`) and the first fix (`WITHOUT_MEMORY`) both overwrite an only
copy.

## A rollback between a read and its check

Found by the model, and reproduced with a cluster inside a test. The snapshot follows the last checkpoint, and the mirror reads a later
state. If the rollback precedes the check, that passes, and the lost state is copied. The destination then has a lost put that a later
comparison deletes, or lacks a key whose delete was lost. The feed's cursor normally reveals the rollback, but not while the backlog is
full or after a crash. It was not reproduced on separate processes.

Fix: a lookup after the check must return the same state, or the key is read again (`WITHOUT_CONFIRMATION`). [An object](mirror-copies-lost-delete.md) from the third read is not
confirmed, because a busy key would otherwise never be copied. A lost state from that read is replaced by the next visit, which the earlier
change causes. A listing reads each page before and after the check, and takes the keys of both.

Tests: `TestStateThatIsRolledBackBeforeItsCheckIsNotCopied`, `TestListingHasAKeyWhoseDeleteIsRolledBackBeforeItsCheck` and
`TestKeyThatChangesDuringEveryCheckIsCopied`.

Cost: one more lookup per visit, up to 3 gets of a busy key, and a second read of each page of the source's listing.
