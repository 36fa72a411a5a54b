# A restore fenced the witnesses of its backup, not the present ones

Found by independent testing of dc80f07.

**Symptom.** The cluster had grown from 3 to 7 volumes since the backup. `restore` printed `fenced: true`, and both clusters then
acknowledged writes.

**Cause.** The restore knew only the volumes in the backup.

**Fix.** Before it logs a witness set, the leader records it on the live volumes. A restore reads those records, follows them to
volumes that the backup lacks, and must fence the latest set and any that was proposed after it. It does the same for the cluster of
an earlier restore. `spec/membership` shows that a record after the change would be too late.

A restore still misses a set if every volume that it reaches was cut off from the leader at that change, or is of the previous release.

**Test.** `TestRestoreFencesWitnessesThatWereAddedAfterTheBackup`.

**Cost.** A change of witnesses waits up to 0.5 s for the record.
