# Conversion used up the space that repair needs

Found by independent testing.

**Symptom.** 8 volumes were 65% full. A transition rule filled them to 90% in 15 s, and a dead volume then left 134 chunks degraded until the next backup. Without the rule, its repair ended within 40 s.

**Cause.** Conversion stopped at the same fullness as repair, and frees nothing before a backup.

**Fix.** It pauses while the headroom is below half of the space for copies, and the former replicas exceed a quarter of it. A margin of a quarter failed 3 of 8 runs of the test, with a
positive headroom. The likely cause is that only one volume of 8 can replace a fragment of a 4+3 stripe. Pausing whenever there is no headroom was rejected: 3 zones have none above 60% fullness,
where conversion is needed most. The cost is that such a cluster needs more backups to convert a large backlog.

**Test.** `TestConversionLeavesSpaceForTheRepairOfAVolume`.
