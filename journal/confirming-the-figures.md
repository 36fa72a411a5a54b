# Do the published figures still hold?

About 25 fixes followed commit 01affc2, so the main figures were measured again at 05ca909. The overload comparison is from
12b27df. The headline figures in the documents were replaced, including those that got worse.

## Old against new, alternately on one 32-core machine

| workload | 01affc2 | new |
|---|---|---|
| 4 KB closed loop, ops/s | 144,927; 158,307; 146,885 | 162,175; 160,346; 149,465 |
| 400 KB closed loop, ops/s | 13,056; 12,892; 12,343 | 15,303; 15,429; 13,332 |
| Go client at 205,000 ops/s, get p99 in ms (the warm-up run first) | 63; 13; 13; 264 | 28; 15; 16; 14 |
| one hot key, ops/s | 200,747; 216,026; 199,276 | 209,994; 216,899; 207,743 |
| puts only, MB/s | 2,760; 2,750; 2,853 | 2,700; 2,671; 2,633 |
| uncached gets/s, warm | 12,704; 12,964; 12,467 | 12,796; 13,222; 12,695 |
| uncached gets/s, cold | 4,873; 4,985; 5,522 | 5,072; 4,951; 4,741 |
| goodput at twice the peak, 400 KB | 77; 101; 90% | 78; 76; 95% |

No fix aimed at these paths, and the differences go both ways. The published goodput of 94 to 102% did not hold for either
commit; two more runs of the new one gave 68 and 87%.

## Published against measured again

| figure | published | again |
|---|---|---|
| 4 KB against SeaweedFS: rate within the limits; per core | 3.5x; 7.9x | 3.2x; 7.6x |
| the same at 400 KB | 1.5x; 2.3x | 1.6x; 2.1x |
| 45 machines at the peak for 10 minutes: put p99; get p99 | 65; 51 ms | 87; 59 ms |
| their saturation | 437,000 ops/s | 398,000 ops/s |

The 45 machines ran once, and their hosts withheld up to 47% of a machine's CPU time. One run cannot separate that from a
change in the code.

## Failure benchmarks, one run each

A leader's successor served after 0.53 to 0.65 s, and 5,000 transactions in doubt were decided after 0.70 to 1.75 s. The slowest
request beside a paused volume took 137 ms, and the slowest refusal 3.8 s. Abandoned puts were freed after 1 to 12 s, or 66 s
if their gateway died. A restarted follower changed the put p99 by -6% and a rebuilt one by +45%. At 59,000 ops/s, the limits
held 3 s after a leader fault in only 2 of 6 runs. Videos moved at 1,515 MB/s down and 703 MB/s up.

300 local volumes started in 2.2 to 2.7 s, idled at 1 core and 8.8 GiB for a minute, and were within -4.5% and +3.8% of their shares.

Repair at 25,000 commits/s copied 20,200 replicas/s, with a p99 of 30 ms for commits and 11 ms for lookups. At a fixed 85,000 ops/s
of 4 KB the get p99 was 20, 28 and 29 ms. Beside background work, the p99 of puts and gets was 83 and 15 ms at 4 KB, and 5.7 s
and 71 ms at 400 KB.

Not measured again: MinIO, Garage, the other rates of the plot, the faults and the scaling on 45 machines, and the
metadata at 60 and 200 million keys.
