# Old disks of a coordinator and a witness lost committed writes

Found by earlier reviews and checks, and reproduced by `TestCommitOnThreeOfFiveWitnessesSurvivesOldMemberAndWitnessDisks`.

**Symptom.** A, B and 3 of 5 witnesses hold a commit. B and one of those witnesses return on old disks while A and the other two are
down. B and C elect a leader without the commit.

**Cause.** Two majorities of an odd set can share a single witness.

**First fix.** Two majorities of an even set share 2. The leader now picks 6, 8 or 12 witnesses, which survive the same losses as 5, 7 or 9,
so no start needs more answers than a commit (`restart.six_witnesses_and_old_witness`). It does so from 6 volumes on, and from 8 with
4 or 5 failure domains or 12 with 3. At first the set could take only half of the volumes, which kept some tests' fixtures as they were.
Those that need volumes outside the set now have one more.

The first version also used 6 witnesses for racks of 6, 5 and 1 volumes. Independent testing showed that the loss of the first rack
then stopped the cluster, so an even set is no longer used if one of several domains would hold half of it.

**What that left open.** Clusters with fewer than 6 usable volumes, and those whose failure domains force an odd set.

No quorum can close that and keep the availability. If n witnesses must work while f are down, a commit and a start each reach at most n - f, so they can
share as few as n - 2f. One old disk is harmless only if they share 2, which needs n >= 2f + 2. The loss of 2 volumes thus needs 6
witnesses, and that of one of 3 domains and one more volume needs 12. Below that, the starting coordinators see exactly what they see
after a loss that they must survive.

Requiring 4 answers of 5 was tried: the test above passed, and `TestTwoOfFiveCoordinatorsAndWitnessesDestroyed`, which is within the
fault bound, failed.

**Tests.** `TestSelectWitnesses` and `TestCommitOnFourOfSixWitnessesSurvivesOldMemberAndWitnessDisks`.

**Cost.** 1 to 3 more witness writes per entry while a coordinator is down. In a cluster of 6, every volume is a witness, so a slow
one cannot be replaced, and any 3 stopped volumes stop the commits while a coordinator is down.

Independent testing of 99d174c showed that cost with 6 to 8 volumes in 3 racks. After the loss of a rack and one more witness, no put
succeeded for 70 s. With 6 volumes, 5 witnesses had survived 6 of the 12 such losses, and 6 survive none. By the bound above, no set
of under 12 gives both properties. The even set stays, because the old bug lost writes and this one needs only `coordinator resume`.
`TestSixWitnessesSurviveLossOfLeaderAndThree` is its expected failure.

## The start quorum

The bound says that a small cluster must choose between availability and an old witness disk. The first fix chose availability, whereas
the product's rule is to refuse rather than to weaken. A start without one of the voters now needs `min(n - write quorum + 2, n)`
witnesses: 3 of 3, 4 of 4, 4 of 5, 5 of 7 and 6 of 9. Even sets of 6 or more are unchanged. No format or message changes, and a
coordinator of the previous release keeps its own rule beside upgraded ones.

| Option | Result |
|---|---|
| Raise every read of the witnesses | The prototype, with 3 changed lines. By reading, it also blocks an empty coordinator beside all voters while 1 of 3 witnesses is down, and a running follower that has fallen behind. Neither can have forgotten a promise that no voter reports. |
| Raise only a new process's read and fence, and only without a voter | Chosen. |
| Skip the larger quorum if a leader answers | Unsafe by reasoning: that leader may be deposed, and only the witnesses know its successor's term. |
| Raise the write quorum instead | Running clusters would stop at the loss of a coordinator and one of 3 witnesses, without any restart. |
| Raise the probe of `recover` too | Not done. It runs after the loss of most coordinators, which is beyond the fault bound, and would more often need `--force`. |

**Evidence.** `restart.five_witnesses_and_old_witness`, `four_witnesses_and_old_witness` and `old_witness_and_old_coordinator` verify the
rule, and fail with `WITHOUT_START_QUORUM`. `TestCommitOnThreeOfFiveWitnessesSurvivesOldMemberAndWitnessDisks` was the expected failure,
and has siblings for 3, 4 and 7 witnesses. `TestRestartWithoutOneMemberNeedsExactlyTheStartQuorum` pins the quorums.

**Cost.** With those sets, a coordinator that restarts while another is gone tolerates one absent witness fewer. A cluster of 3 machines
with a dead one needs `coordinator resume --disks-are-current` after a power loss, and `status` says so.
`TestPowerLossAndDestructionWithinFaultBoundsLoseNothing` destroys a minority of the coordinators and up to 2 of 3 to 6 volumes during a
power loss, and finds every write. `TestTwoOfFiveCoordinatorsAndWitnessesDestroyed` became two tests: one with 6 witnesses that needs no
operator, and one with 5 that waits, resumes and loses nothing.
