# A volume that restarted while no coordinator could dial it stayed refused

Found by independent testing of d21bcbc6. It was a cost of [the rule for clones](clone-replaces-silent-volume.md). The close of the volume's old
connection had to be lost too. The volume returned only once the partition had ended.

**Cause.** Its first registration conflicted with the last heartbeat of its previous process. From then on it had to answer a probe at its address.

**First analysis.** The leader sees the same when a clone starts just before its original pauses, so no fix was built. But a clone that starts 2 s
later meets no conflict, and is admitted anyway. The refusal protected only that interval.

**Fix.** The probe is required once the leader has evidence of two processes at once: refusals that two different heartbeats have caused. If one
heartbeat has caused them all, and nobody answers at the address, the sender registers when that heartbeat expires. The guess that the rule for
clones removed was another one, which forgot such evidence after a long silence.

**Tests.** `TestVolumeThatNoCoordinatorCanDialRegistersAfterItsRestart`, which was an expected failure. The tests of refused clones pass unchanged.

**Cost.** A clone is also admitted if its original falls silent within about one heartbeat of the clone's first attempt. If a second heartbeat of
the previous process is delayed past the restart, the volume is still refused until the partition ends.
