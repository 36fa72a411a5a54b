# Old lifecycle rules ran after a rollback

Found by independent testing of dc80f07.

**Symptom.** Users had removed a tag that a rule expires, and the coordinators were reverted to before that. The volumes that were
ahead started 10 s late. The rule deleted 50 of 50 photos, and 6 were erased after the dismissal.

**Cause.** The rules waited only 2 s for the marks. The reverted volumes then ran their deletion queues
([dismissal-erases-other-volumes.md](dismissal-erases-other-volumes.md)).

**Fix.** After a start of all coordinators, the rules wait without a timeout until every volume has shown its mark, or has been
replaced or removed. `status` names the missing ones. The same wait applies to the erasures of a volume that has lost its `mark` file,
which otherwise erased its later writes before the others arrived.

The first version also waited for lost volumes. Seed 30 of the simulation then failed: after a destroyed volume and a power loss,
nothing expired. The cluster cannot tell that from a rollback whose only survivor is down, so the wait now ends once at most 2 volumes
are missing and have been declared lost. That case stays open (`TestRulesWaitForOnlySurvivorAfterItIsDeclaredLost`).

Independent testing of the fix found that a drained and stopped volume held up the erasures of a volume without a mark, with no
warning. A drained volume now counts as a lost one, and `status` reports that wait too
(`TestVolumeWithoutMarkDoesNotWaitForDrainedVolume`).

**Tests.** `TestRulesWaitForVolumesThatAreLateAfterRollback`, `TestVolumeWithoutMarkWaitsForVolumesThatAreLateAfterRollback`,
`TestRulesWaitForDeadVolumeOnlyAfterAllCoordinatorsHaveStopped` and `spec/dismissal`.

**Cost.** If a volume is down when all coordinators restart, or during the upgrade to this release, nothing expires until it returns or is
declared lost. With more than 2, or in maintenance, that can need an operator.
