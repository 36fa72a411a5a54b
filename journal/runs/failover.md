# Failover at 80% of the capacity

`BenchmarkFailover` with `-max-cores 1 -gateways 3`: 6 volumes, uniform gets of 4 KB from the volumes, 12% puts, data on a tmpfs. Each run first
measures a closed loop, and then offers 80% of its rate. Recovery ends with the last window of 100 ms whose p99 exceeds 25 ms (gets) or 100 ms (puts)
before 5 good ones, and is at most 4,000. The p99.9 covers the first second. Times are in ms.

## First series

Two clusters ran at a time, on 16 cores each of a virtual machine, and the variants alternated. **In all but the last run of the series, the host withheld
25 to 66% of the CPU time that the machine asked for.** The p99 then exceeded its limit before the fault, so recovery means nothing. The runs marked *quiet* lost 1%.

| variant | leader | ops/s | get p99 before | slowest get | get p99.9 | get recovery | slowest put | put p99.9 | put recovery |
|---|---|---|---|---|---|---|---|---|---|
| 33daf671 | killed | 5,934 | 89 | 900 | 867 | 4,000 | 1,001 | 1,001 | 1,900 |
| | | 11,517 | 76 | 1,107 | 1,010 | 4,000 | 1,229 | 1,216 | 1,900 |
| | paused | 9,888 | 198 | 1,333 | 1,202 | 4,000 | 1,227 | 1,203 | 2,700 |
| | | 9,505 | 137 | 1,059 | 906 | 4,000 | 883 | 786 | 4,000 |
| [detection of the exit](../leader-exit.md) | killed | 9,587 | 75 | 104 | 99 | 3,900 | 181 | 180 | 400 |
| | | 5,555 | 65 | 269 | 253 | 4,000 | 309 | 309 | 900 |
| | *quiet* | 19,077 | 9 | 55 | 48 | 200 | 90 | 84 | 0 |
| and [gets without a leader](../leaderless-gets.md) | paused | 7,946 | 91 | 113 | 97 | 4,000 | 676 | 674 | 900 |
| | | 6,213 | 239 | 315 | 280 | 4,000 | 782 | 782 | 4,000 |
| | *quiet* | 20,253 | 7 | 97 | 91 | 700 | 635 | 605 | 600 |
| and [the limit on writes](../resuming-writes.md) | killed | 6,851 | 81 | 85 | 46 | 4,000 | 141 | 141 | 100 |
| | | 5,153 | 194 | 316 | 141 | 4,000 | 390 | 227 | 4,000 |
| | *quiet* | 20,239 | 8 | 26 | 20 | 0 | 58 | 54 | 0 |
| | paused | 8,973 | 70 | 84 | 76 | 4,000 | 637 | 637 | 1,100 |
| | | 5,273 | 83 | 148 | 140 | 4,000 | 724 | 724 | 1,500 |
| | *quiet* | 19,125 | 10 | 42 | 38 | 1,100 | 584 | 583 | 1,000 |
| the same with 5 coordinators | killed | 4,549 | 105 | 67 | 66 | 1,200 | 140 | 140 | 200 |
| | | 9,951 | 41 | 101 | 92 | 4,000 | 141 | 140 | 1,200 |
| | paused | 7,473 | 158 | 206 | 188 | 3,300 | 752 | 752 | 2,000 |
| | | 7,973 | 182 | 293 | 104 | 4,000 | 648 | 644 | 4,000 |
| | | 18,648 | 19 | 1,093 | 945 | 4,000 | 1,287 | 1,259 | 4,000 |

All variants but the first also grow the descriptor table, which was not measured by itself.

Three runs failed, all in the same half minute as the table's last row, in which the host withheld 25%. With a killed leader, 33daf671 refused 2,385 requests with
`SlowDown`, and the new code with 5 coordinators 1,418. With a paused one, the generator of 33daf671 ran out of descriptors. The capacity may have fallen
after it was measured, but that was not established.

## Single runs on 4 busy cores

2 gateways, at 60% of the capacity.

| workload | fault | get p99 before | slowest get | slowest put |
|---|---|---|---|---|
| photos | leader killed; paused | 43; 49 | 62; 88 | 102; 600 |
| 4 KB | volume killed; paused | 52; 81 | 125; 146 | 209; 284 |
| 4 KB, popular keys, 30% overwrites, at 50% | leader killed; paused | 95; 65 | 351; 667 | 430; 1,139 |
| the same at 60%, later | leader killed; paused | 73; 44 | 106; 497 | 189; 623 |
