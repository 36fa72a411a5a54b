# After a restore without a fence, two lost volumes blocked the other moves

**Symptom.** A cluster of 33daf671 whose 6 volumes were all witnesses was restored with `--skip-fence`. 3 volumes moved and became the witnesses, and 2 of
them were killed. With separate processes, none of the other 3 moved in 75 s, and 9 or 10 of 20 keys were unreadable until `coordinator resume`. Nothing was lost.

**Cause.** A leader that lacks most witnesses enrolls no register of another cluster, because that may be the fence of a later restore. These registers still
named the cluster that the restore had replaced.

**Fix.** The register of a [predecessor](../predecessors.md) is no fence. The same run then moved all 3 volumes within 1 s.

**Rejected.** Ignoring a register that names the volume's own stored cluster needs no record. But that cluster can be the later one, if the volume has moved there and
then restarts with an outdated move (`WITH_FORMER_CLUSTER` in `spec/pendingmove`).

**Test.** `TestVolumesMoveAfterSkippedFenceAndLossOfTwoWitnesses` fails without the fix.

**Cost.** A restore reads each register once more. A cluster that 33daf671 has restored has no predecessors, and keeps the old behaviour.
