# A volume with intact segments could not start without a mirrored file

**Found by** earlier reviews and checks. It happened in three promise checks, probably after unsynced copies of a directory.

**Symptom.** With both copies of `identity` or `chunks/marker` lost, or both of `retention` or `root-key-hash` damaged, a volume exited
at every start. If it had an object's last replica, that object was lost.

**Fix.** Each file can now be derived, or has a safe replacement.

- **`chunks/marker`.** The start searches all segments for footers that pass their checksums. An earlier design rejected this because a
  plaintext payload can imitate a footer. The real footers then add a second marker, so the search accepts only a single one, and refuses
  after any read error.
- **`identity`.** The volume sends the leader its address and its replicas. The leader names the only volume at that address on which it
  lists one of them, unless that volume is running. The volume then joins as after a restore: it retains every replica and is audited. Matching by address alone was
  rejected, because a disk of another cluster has other content under the same transaction IDs.
- **`retention`** retains everything, and **`root-key-hash`** is recorded again at the next vote.

Independent testing of 3273222 found that a cold start never ended if most witnesses had lost their identities, because each side waited
for the other. The volume now serves its witness register while it waits.

**Tests.** `regressions.TestColdStartEndsAlthoughEveryWitnessHasLostItsIdentity`,
`TestLastVolumeServesWithoutEitherCopyOfAMirroredFile`, `TestVolumeWithoutIdentityAndListedReplicaIsRefused`,
`chunkstore.TestStoreOpensWithoutEitherCopyOfItsMarker` and `TestFooterInAPayloadIsNeverTakenForTheMarker`.

**Cost.** A lost marker costs one read of the whole disk. A lost identity needs a running leader and the former address, and the
operator must release the retained replicas.
