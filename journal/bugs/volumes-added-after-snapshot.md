# Volumes that were added after a snapshot could not join its cluster

Found by independent testing of dc80f07.

**Symptom.** After a rollback such volumes exited, even with `--move-to-cluster`, and `retained recover` omitted the writes that only
they held.

**Cause.** The metadata accepts a used disk that it does not list only as one that moves, and a volume moved only to another cluster ID.

**Fix.** A volume that its own cluster does not list retains its replicas, and registers again as moving. It gets a new ID and keeps
its mark, so it is then ahead and counts as evidence of the rollback.

A first version registered whenever another disk had the volume's ID. It looped in the test of a removed volume, so a removed disk is
now excepted.

**Test.** `TestVolumesAddedAfterTheSnapshotJoinAndRetain`.

**Cost.** Such a volume needs a further dismissal if it starts after the first. While it is down, no tool knows of it.
