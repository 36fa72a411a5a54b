# A restore fenced the witnesses of its backup, not the present ones

Found by independent testing of dc80f07.

**Symptom.** The cluster had grown from 3 to 7 volumes since the backup. `restore` printed `fenced: true`, and both clusters then
acknowledged writes.

**Cause.** The restore knew only the volumes in the backup.

**Fix.** Before it logs a witness set, the leader records it on the live volumes. A restore reads those records, follows them to
volumes that the backup lacks, and must fence the latest set and any that was proposed after it. It does the same for the cluster of
an earlier restore. `spec/membership` shows that a record after the change would be too late.

**Incomplete fix.** Earlier reviews and checks showed that a restore still missed a set if every volume that it reached was down at
that change, or ran an earlier release. Such volumes have the same state as if nothing had changed, so no subset of them is proof.

**Second fix.** Every witness is a volume, and a new volume [joins only once another has recorded it](recovery-misses-added-volumes.md).
A restore follows those records, and reports a fence only if it has enrolled every volume. Otherwise it names the volumes that it
could not check, and fails. `--force` fences the known sets as before, and reports `fenced: false`. `spec/discovery` has a
counterexample for each half of the rule.

**Rejected.** Changing the witnesses only after a quorum of the old set has recorded the change would need no `--force`. But the
leader could then no longer replace a lost majority of them by itself.

**Tests.** `TestRestoreFencesWitnessesThatWereAddedAfterTheBackup`, `TestRestoreFencesWitnessesThatNoReachedVolumeHasRecorded` and
`TestForcedRestoreFencesKnownWitnessesAndClaimsNoFence`.

**Cost.** A change of witnesses waits up to 0.5 s for the record. `restore` and `recover` need `--force` if any volume is dead or runs
an earlier release. The simulation also needs it if a volume was removed before a rollback, whose leader replaces that record.
