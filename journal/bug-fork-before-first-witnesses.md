# A copy from before the first witnesses forked the log

Found by independent testing of 25e7191.

**Symptom.** One of 3 coordinators started first, on a copy from when it was the only voter and had 1 volume. It led alone, renumbered
the volumes and never rejoined. In a test with a fork that was longer, compacted and of a higher term, the other two installed its
checkpoint, and all metadata was lost.

**Cause.** Such a log names nobody who could tell that it is old. The others took any later position for a possibly committed one.

**Fix.** The election cannot be prevented, because a new cluster looks the same. The fork is contained instead.

- Before it registers a used disk, it reads that volume's record. If that has later voters, it leaves Raft.
- Its reports name its configuration. Members with a later one count it as an empty disk that has a term.
- It installs the checkpoint of their leader.

**What stays open.** It installs no checkpoint below its own term or index, so it can lag until the others have passed both. A member
with an empty disk has no configuration to compare, and was not tested beside a fork.

**Tests.** `TestCopyFromBeforeTheFirstWitnessesRejoins` and `TestForkWithHigherTermAndLongerLogIsReplaced`.
`TestForkWithLongerLogIsReplacedInAnIdleCluster` is expected to fail. `spec/fork` models the reports, but not the volume's record.

**Cost.** One call per registration while a sole voter has no witnesses, and one field in a report, which earlier releases ignore.
