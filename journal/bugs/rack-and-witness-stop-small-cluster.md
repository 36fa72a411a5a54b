# 6 to 8 volumes in 3 racks stop after losing a rack and a witness

Found by independent testing of 99d174c, as a cost of [even witness sets](old-witness-and-old-coordinator.md). If the rack had a
coordinator, no put succeeds until `coordinator resume`. Nothing is lost. It is still open.

**Why no set of witnesses avoids it.** If the largest domain has s witnesses, a majority of n survives the loss of that domain and one more
volume only if n - s - 1 > n / 2, so n >= 2s + 3. Three domains then need s >= 3 and 9 witnesses. No choice among 6 to 8 volumes reaches that.
dc80f07's 5 witnesses thus did not keep the promise for these layouts either, but they survived some of the losses that 6 do not: 6 of 12 with 6 volumes.
Returning to 5 would bring back the lost writes that the even set prevents, and so would any other quorum system. With racks A, B and C of 2 volumes, dc80f07 survived
losing A and c2, and also B and c2. Those two sets of survivors share only c1, so an old disk there and under C's coordinator loses a commit.

**Tests.** `TestWitnessesSurviveLossOfDomainAndVolumeWheneverAnySetDoes` checks, for all layouts of up to 6 domains of up to 5 volumes, that the leader's
selection survives that loss whenever any set could. `TestSixWitnessesSurviveLossOfLeaderAndThree` is expected to fail.
