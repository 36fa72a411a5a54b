# Versions and data keys repeated after a restore or a rollback

Found by independent testing of dc80f07. After a second restore of a backup, or a dismissal, other content got the same
`Version`: an open `File` mixed two objects, and a stale `IfVersion` held. A rotation selected a retired data key.

**Cause.** Upload IDs, transaction IDs and key generations are counters, which continued from the old metadata, at most
with a fixed gap.

**Fix.** The lost history is unknown, so the counters continue at random values. Each term starts its transactions at a
random sequence number of 32 bits. A restore skips a random number of IDs of 36 bits and, from cluster version 2, each
term one of 26 bits, because a rollback can be served before it is detected. A stale version therefore matches a write
of its key with a probability of at most 2^-26.

A client may fetch every generation up to the current one, so a new generation must exceed the lost ones. A restore, and
from cluster version 2 a dismissal, raises it to the Unix time in seconds. If that clock is behind an earlier restore's,
the generation rises only by 1.

**Tests.** `TestSecondRestoreRepeatsNoVersionOrDataKey` and `TestDismissalRepeatsNoVersionOrDataKey`.
`TestUploadIDRepeatsAfterRollbackOnlyAtVersion1` is the counterexample for a term without a gap.

**Cost.** A stored transaction ID takes 5 bytes for its sequence number from the start of a term, which it otherwise
reached after 2^28 transactions.
