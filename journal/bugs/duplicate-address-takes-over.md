# A refused duplicate displaced a paused volume

Found by independent testing of dc80f07.

**Symptom.** An empty volume advertised another's address and was refused. When the real one paused for 4 s, the duplicate registered,
and the real one was lost and refused from then on.

**Cause.** The only check was whether the address's volume had a current heartbeat.

**Fix.** Before a disk takes an address that another has had, the leader calls that address and requires that the sender answers.
A volume of the previous release cannot identify itself, so any answer of one is accepted.

The first version compared disks, and independent testing showed that a clone with the same address still took over. The leader now
compares processes, also after any recent refusal at that address. The process that answers there displaces a clone that came first.

That fix caused an outage, which independent testing found. A volume that restarted just after losing its link to the leader conflicted with
its own last heartbeat. The refusal made its address contested, and the leader could not dial it, which renewed the refusal. A disk at its own
address is now admitted without an answer, unless the volume has sent a heartbeat since that process was first refused. The first version instead
required refusals of 4 s at the address. Independent testing showed that a stopped clone's refusals then kept the restarted original out,
and that a clone got in during its first 4 s.

Independent testing of that version showed that a refused clone got in at once if it restarted as the original paused, or beside a second
clone. A listed refusal now applies to every silent process at its address until it expires, 15 s after the last conflict. A restarted original
that the leader cannot dial waits that long too.

Those two patches are replaced by the rule in [clone-replaces-silent-volume.md](clone-replaces-silent-volume.md).

**Tests.** `TestRefusedCloneThatRestartsDoesNotDisplaceSilentVolume`, `TestVolumesRegisterAfterRestartWhileCutOffFromTheLeader`, `TestRefusalOfStoppedCloneDoesNotApplyToRestartedVolume`,
`TestCloneDoesNotDisplaceVolumeThatFallsSilentBeforeTheRefusalIsListed`,
`TestDuplicateAddressDoesNotDisplaceSilentVolume`, `TestCloneWithTheSameAddressDoesNotDisplaceSilentVolume` and
`TestVolumeDisplacesCloneThatHasRegisteredWithItsAddress`.

**Cost.** A replacement disk registers only once the leader can dial it.
