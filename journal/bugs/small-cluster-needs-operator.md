# Clusters of 3 or 4 volumes needed an operator after losing 2

Found by earlier reviews and checks.

**Symptom.** With 2 of 3 witnesses gone, the loss of one coordinator, or a restart of most, stopped the cluster until
`coordinator resume`.

**Cause.** Every use of the witnesses needed a majority, and such clusters had 3.

**Fix.** Quorums need only intersect.

| witnesses | record a commit | stand in for a voter at a start | rule out a restore | a restore must fence |
|---|---|---|---|---|
| 3 | 2 | 2 | 1 | 3 |
| 4, now used with 4 volumes | 2 | 3 | 2 | 3 |

Nodes of the previous release use majorities, which intersect these. A coordinator that has the only log still needs a majority
([old-sole-voter-leads.md](old-sole-voter-leads.md)).

**What stays open.** With 3 volumes, the loss of 2 and a coordinator still needs the command. Commits on 1 of 3 witnesses were tried
in the model, and lose an entry (`WRITE_REPLIES=1` in `restart.three_witnesses`): B, C and W3 commit, B returns on an old disk, and A,
B, W1 and W2 resume without the entry. Those four cannot tell that run from a power loss after which the machine of C and W3 stays
down. Only one of the two cases can resume by itself, and the second needs fewer failures. The same argument keeps a coordinator from
starting while another and 2 of 4 witnesses are down. With fewer than 3 volumes left, only reads are at stake.

The first version used 4 witnesses for any 4 volumes. Independent testing showed that, with 2 of them in one of 3 racks, no coordinator
could restart while that rack was down. The set now has 4 only if the volumes are in 4 failure domains or in one, so the others are
in the same position as 3 volumes.

**Tests.** `TestLossOfLeaderAndTwoOfFourVolumesNeedsNoOperator` replaces the case of 4 volumes that ran the command.
`TestAllMembersRestartAfterLossOfTwoOfThreeWitnesses` is new, `TestPowerLossOfAllNodes` resumes with 1 witness of 3, and the
simulation runs the command only for a sole coordinator. `restart.four_witnesses` and `spec/membership` check the quorums.

**Cost.** With 3 witnesses, `restore` and `recover` need all of them or `--skip-fence`.
