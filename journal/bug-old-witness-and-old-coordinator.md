# Old disks of a coordinator and a witness lost committed writes

Found by earlier reviews and checks, and reproduced by `TestCommitOnThreeOfFiveWitnessesSurvivesOldMemberAndWitnessDisks`.

**Symptom.** A, B and 3 of 5 witnesses hold a commit. B and one of those witnesses return on old disks while A and the other two are
down. B and C elect a leader without the commit.

**Cause.** Two majorities of an odd set can share a single witness.

**Fix.** Two majorities of an even set share 2. The leader now picks 6, 8 or 12 witnesses, which survive the same losses as 5, 7 or 9,
so no start needs more answers than a commit (`restart.six_witnesses_and_old_witness`). It does so if the set takes at most half of
the volumes: from 12 volumes, 16 with 4 or 5 failure domains, and 24 with 3.

The first version also used 6 witnesses for racks of 6, 5 and 1 volumes. Independent testing showed that the loss of the first rack
then stopped the cluster, so an even set is no longer used if one of several domains would hold half of it.

**What stays open.** Such clusters and smaller ones keep an odd set.

- With 5 witnesses, requiring 4 answers closes the gap, but B, C and the 3 witnesses cannot tell this run from a restart of B after
  the loss of A and 2 volumes, which must resume. It was tried: the test above passed, and `TestTwoOfFiveCoordinatorsAndWitnessesDestroyed`,
  which is within the fault bound, failed.
- From 6 volumes on, an even set would be possible. The limit of half is a choice and not a necessity: the tests of rollbacks and of
  lost witnesses rely on the present sets in clusters of 6 to 12 volumes, and were not reworked. Without the limit, the simulation
  passed and those fixtures failed. A cluster of 6 would return to an odd set whenever a volume is down.

**Tests.** `TestSelectWitnesses` and `TestCommitOnFourOfSixWitnessesSurvivesOldMemberAndWitnessDisks`.

**Cost.** 1 to 3 more witness writes per entry while a coordinator is down.
