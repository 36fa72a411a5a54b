# `status` did not explain the loss of a coordinator and half of the witnesses

Found by [following the manual](../following-the-manual.md). With a coordinator and 3 of 6 witnesses down, the leader stays but commits
nothing. Puts got 503, and the remedy is `coordinator resume`. `status` listed the nodes that were down, and mentioned neither the witnesses
nor that command. Its check counted a majority of lost witnesses, while a set of 6, 8 or 12 loses its write quorum at half.

The check now calls `witness.GetWriteQuorum`. A threshold of half was rejected, because 2 of 4 witnesses are a write quorum, and because
it would be a second copy of the rule. `health.TestLossOfWitnessesThatStopsCommitsNamesTheRemedy` fails without the fix.

If the cluster has no leader either, the message comes from the coordinators, and says "most witnesses" also for exactly half.
