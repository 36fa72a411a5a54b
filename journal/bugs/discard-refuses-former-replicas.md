# `lock discard` refused a lost stripe that had former replicas

Found by independent testing of 37b44834.

**Symptom.** A protected version was converted, backed up and later removed. After a restore, `fsck` called it lost, `lock discard` called it not lost, and `retained release` stayed refused.

**Cause.** `Apply` required that each former replica be marked as damaged or on a lost volume, but no command marks a former replica. The latest backup normally has such rows.

**Fix.** `Apply` checks only the fragments. The command has always read the former replicas, and refuses unless each volume denies an intact one. That result cannot become outdated, because a stripe
never gains a former replica. Listing them in the command was rejected: like a report of damage, the list would be only the sender's word.

**Test.** `TestLostVersionWithFormerReplicasIsDiscarded` and `TestVersionWithAnIntactFormerReplicaIsNotDiscarded`.
