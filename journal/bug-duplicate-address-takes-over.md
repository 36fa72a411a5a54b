# A refused duplicate displaced a paused volume

Found by independent testing of dc80f07.

**Symptom.** An empty volume advertised another's address and was refused. When the real one paused for 4 s, the duplicate registered,
and the real one was lost and refused from then on.

**Cause.** The only check was whether the address's volume had a current heartbeat.

**Fix.** Before a disk takes an address that another has had, the leader calls that address and requires that this disk answers.
A volume of the previous release cannot name its disk, so any answer of one is accepted.

**Test.** `TestDuplicateAddressDoesNotDisplaceSilentVolume`.

**Cost.** A replacement disk registers only once the leader can dial it.
