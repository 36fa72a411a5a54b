# A volume that restarts while no coordinator can dial it can stay refused

Found by independent testing of d21bcbc6. It is a cost of [the rule for clones](clone-replaces-silent-volume.md), and is still open. The close of the volume's old
connection must be lost too. The volume returns within 5 s once the partition has ended.

**Cause.** Its first registration conflicts with the last heartbeat of its previous process. It must then answer a probe at its address.

**No fix was built.** The leader sees the same when a clone starts just before its original pauses. Admitting that sender is the exception that let clones register,
so the leader refuses.

**Test.** `TestVolumeThatNoCoordinatorCanDialRegistersAfterItsRestart` is expected to fail.
