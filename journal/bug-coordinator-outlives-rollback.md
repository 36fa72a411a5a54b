# A coordinator that ran through a rollback of the others gave wrong answers

Found by independent testing of 25e7191, and the lifecycle rules by earlier reviews and checks.

**Symptom.** After `volume dismiss`, 22% to 37% of the gets returned an overwritten version. As a voter, that coordinator acknowledged
entries that it did not store. Its completed check of the marks also let the others run a lifecycle rule that had been removed.

**Cause.** etcd/raft acknowledges entries below its commit index without comparing them. `inheritMarkCheck` compared only the leader's address.

**Fix.** A follower exits if a leader's entry contradicts the term of its applied ones, and a leader ignores an acknowledgment beyond its log.
A rebuild was rejected, because that directory may have the only later metadata. The check is inherited only from a voter with the same
term ID. Terms cannot separate two histories that have reached the same term; that case was not reproduced.

**Test.** `TestCoordinatorThatRanThroughRollbackOfTheOthersStops` and `TestRevertedCoordinatorsDoNotInheritMarkCheckOfOneThatKeptRunning`.

**Cost.** An operator must empty that coordinator, or recover from it.
