# A checkpoint replaced the only copy of another history

Found by earlier reviews and checks of [the comparison of entries](coordinator-outlives-rollback.md).

**Symptom.** A coordinator was away while the others were reverted with their memory, passed its index in the same term, and compacted their
logs. It then installed their checkpoint instead of exiting, which replaced its later metadata.

**Cause.** Only an entry's checksum distinguishes such histories, and it was computed from the entry.

**Fix.** Each member keeps 32 bits of the checksum of every entry that it has applied, until its log starts 4 million entries later. Raft messages
and reports are compared with those too, and a member outside Raft reports its last applied entry. The survivor so exits. If only a minority can
tell, it stays out of Raft: no checkpoint replaces a state while any member that answers has another history.

**What stays open.** The checksums are in memory. If all others have restarted, or are further ahead, the survivor still installs the checkpoint
(`TestCoordinatorStopsAfterTheRevertedVotersHaveCompactedAndRestarted`). If their logs then start directly after its last entry, it extends its
state with their entries, until the comparison of rows. These designs were rejected without being built:

- Refusing every checkpoint that cannot be compared needs an operator after ordinary faults, such as a long absence and a rolling restart.
- Keeping the replaced store in those cases doubles the disk usage, and nothing would tell the operator whether it matters.
- A file of checksums needs a new format, and space on a full disk. An earlier release would leave it outdated at a rebuild, and a wrong
  checksum excludes a correct member.

The stale gets of 0.4 s remain too. A lease in real time does not help, because the leader's last messages wait in the paused member's
socket, and renew it. A checksum from the client's previous round can precede the divergence.

**Tests.** `TestCoordinatorStopsAfterItsRevertedLeaderHasCompactedTheReplacedEntries` and
`TestCoordinatorInstallsNoCheckpointWhileOneVoterHasAnotherHistory`, which fail without the fix, and `applied_digests_test.go`.
No run with separate processes reverted their memory.

**Cost.** One more XXH3 per entry, 4 bytes of memory per entry in the log and 16 MiB for the earlier ones, and a round of reports before a
checkpoint. A lagging member gets no checkpoint until a member of another history has exited or is stopped. The effect on speed was not measured.
