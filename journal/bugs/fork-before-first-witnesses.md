# A copy from before the first witnesses forked the log

Found by independent testing of 25e7191. Independent testing of the first fix found the answers without volumes, and earlier reviews the empty member.

**Symptom.** One of 3 coordinators started first, on a copy from when it was the only voter and had 1 volume. It led alone, renumbered
the volumes and never rejoined. In a test with a fork that was longer, compacted and of a higher term, the other two installed its
checkpoint, and all metadata was lost. A copy without volumes reported existing keys as absent, and acknowledged buckets that it then lost.
After a partition, a fork also took all volumes from the running majority. It now leaves Raft at their leader's first message
(`TestSoleVoterWithoutWitnessesEndsItsTermAtHeartbeatOfAnotherHistory`).

**Cause.** Such a log names nobody who could tell that it is old. The others took any later position for a possibly committed one.

**Fix.** The election cannot be prevented, because a new cluster looks the same. The fork is contained instead.

- Before it registers a used disk, it reads that volume's record. If that has later voters, it leaves Raft.
- It also reads the record after a heartbeat with a later epoch. Independent testing showed that a fork which reached only the volumes
  otherwise made them register with the real leader without end (`TestForkThatReachesOnlyVolumesDoesNotMakeThemRegister`). This needs a
  volume of this release that the fork can dial.
- It serves no request until it has checked the mark of one volume.
- Its reports name its configuration. Members with a later one count it as an empty disk that has a term. The first fix omitted this in
  `fenceTerms`, where a member still copied the fork.
- A member with an empty disk does not copy an unwitnessed log that does not list it.
- It rebuilds once their leader has [another history](coordinator-outlives-rollback.md), or a current term and a shorter log. The first fix
  installed only a checkpoint above its own term and index, so it lagged in an idle cluster.
  A rebuild is already safe against crashes, and keeps the fork in `damaged`.

Waiting for every configured address was rejected, because a machine image has the old list too.

**Tests.** `test/regressions/forked_log_test.go`, `spec/fork` and `spec/containment`.

**Cost.** A sole voter without witnesses refuses requests until a volume runs, although it reports itself ready. One call per registration
in that state, and one field in a report, which earlier releases ignore.
