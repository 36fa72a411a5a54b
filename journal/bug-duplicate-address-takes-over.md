# A refused duplicate displaced a paused volume

Found by independent testing of dc80f07.

**Symptom.** An empty volume advertised another's address and was refused. When the real one paused for 4 s, the duplicate registered,
and the real one was lost and refused from then on.

**Cause.** The only check was whether the address's volume had a current heartbeat.

**Fix.** Before a disk takes an address that another has had, the leader calls that address and requires that the sender answers.
A volume of the previous release cannot identify itself, so any answer of one is accepted.

The first version compared disks, and independent testing showed that a clone with the same address still took over. The leader now
compares processes, also after any recent refusal at that address. The process that answers there displaces a clone that came first.

**Tests.** `TestDuplicateAddressDoesNotDisplaceSilentVolume`, `TestCloneWithTheSameAddressDoesNotDisplaceSilentVolume` and
`TestVolumeDisplacesCloneThatHasRegisteredWithItsAddress`.

**Cost.** A replacement disk registers only once the leader can dial it.
