# Broken links between coordinators went unnoticed

Found by independent testing of dc80f07. `status` exited with 0 while the two followers could not call each other, or
the leader no witness, and the stop of one coordinator then stopped all puts. A leader behind an MTU black hole kept
leading while 36 of 37 puts failed.

## Cause

Nothing tested the links that are needed only once a voter is down, and all periodic messages between coordinators fit
in small packets.

## Fix

Every 2 s, each coordinator sends 16 KiB to each voter on a separate connection, and reports those that fail 3 times in
a row. `status` shows such a link as a problem if the leader has heard both ends for 10 s. A voter ignores a leader that
answers only small packets, while a majority answers full ones. A leader that most live witnesses do not answer reports
so, and transfers its leadership at most once in 10 minutes.

## Tests

`regressions.TestBrokenLinkBetweenFollowersIsAProblem` and `regressions.TestLeaderThatReceivesNoFullPacketsIsReplaced`.
The case of the witnesses was checked only with real processes and a firewall.

## Cost

One more connection and 8 KiB/s from each coordinator to each voter.
