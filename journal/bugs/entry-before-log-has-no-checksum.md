# The entry before the start of a log was not compared

Found by earlier reviews and checks of [the comparison of entries](coordinator-outlives-rollback.md).

**Symptom.** A member did not contradict a different entry with the term and index of its checkpoint's last one. After a start, the same held for
the entry before the part of its log in memory. An append can follow either entry, so Raft could extend one history with another.

**Cause.** Checksums were computed only from entries in memory.

**Fix.** From cluster version 2, the state holds the checksum of its last entry, so a checkpoint has it too. A Raft loop reads the entry before
its tail from the log. A member that compacts an entry [keeps its checksum](checkpoint-replaces-other-history.md) until it restarts.

**Tests.** `TestLastEntryOfCheckpointIsCompared` and `TestEntryBeforeTheTailIsComparedAfterRestart`, which fail without the fix.

**Cost.** 9 bytes in the state row, outside the fingerprint, and up to two reads of the log at a start.
