# Avoiding slow volumes without skewing placement

## Problem

A client that abandoned a slow vote kept all its puts off that volume for a second. On a saturated disk any volume is slow
now and then, and it never receives the replicas that it missed. `TestPlacementAndDomainLoss` with 512 puts in flight left
a volume 6.3% below its share; the limit is 5%. Hashing alone has a standard deviation of 1.2% in that test.

## Options

The runs shared a 32-core machine and its disk with other work, whose load differed. Commands per put above 2 count
abandoned transactions, two each.

| avoidance after a slow vote | commands per put | deviation at weight 1 |
|---|---|---|
| 100 ms, growing to 1 s while slow votes are less than 2 s apart (commit b3dd4fd) | 2.013 | -4.2% to +4.0% |
| until a probe is answered, growing to 1 s while no timely vote arrives (chosen) | 2.001, 2.000 | -3.6% to +3.4%, -4.2% to +3.7% |

Another run of the first option failed, and its reason was not recorded. In the run above, the replica counts had a
standard deviation of 98 where hashing explains 80, which would still break the limit in about one run of five. The two runs
of the chosen option had few slow votes, so they show little more than that it does no harm.

Having the leader compensate for missed replicas was rejected on paper: they would not be on their keys' highest-ranked
volumes, so the next rebalance would move them.
