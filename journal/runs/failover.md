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

## Second series

One virtual machine with 32 cores ran 6e108708, after 48 GB of its memory had been [touched](../resuming-writes.md#refusals-at-80-load). `BenchmarkFailover` had 16 of the cores, and `BenchmarkZoneOutage` the
others at the same time. Sizes alternated, and a cell lists the three runs in order. No request failed in these 48 and 18 runs. The slowest request covers the 4 s after the fault.

| objects | fault | coordinators | ops/s | get p99 before | slowest get | get p99.9 | get recovery | put p99 before | slowest put | put p99.9 | put recovery |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 KB | leader killed | 3 | 21,348; 20,901; 22,223 | 8; 22; 11 | 26; 25; 26 | 23; 22; 22 | 0; 0; 0 | 16; 35; 20 | 85; 84; 66 | 76; 74; 66 | 0; 0; 0 |
| 4 KB | leader killed | 5 | 23,239; 20,838; 22,583 | 9; 9; 11 | 44; 29; 28 | 37; 24; 22 | 800; 0; 0 | 19; 18; 19 | 71; 91; 79 | 69; 81; 76 | 0; 0; 0 |
| 4 KB | leader paused | 3 | 20,735; 21,996; 22,816 | 6; 13; 14 | 31; 55; 66 | 29; 47; 40 | 100; 600; 1,200 | 13; 23; 24 | 545; 530; 548 | 542; 527; 546 | 700; 900; 1,100 |
| 4 KB | leader paused | 5 | 20,005; 21,400; 20,582 | 8; 16; 11 | 37; 39; 54 | 30; 33; 48 | 800; 800; 1,000 | 18; 27; 20 | 523; 558; 564 | 522; 546; 564 | 700; 700; 900 |
| 4 KB | volume killed | 3 | 22,279; 23,601; 25,929 | 12; 14; 49 | 67; 47; 90 | 47; 19; 17 | 1,500; 0; 0 | 21; 24; 67 | 96; 93; 123 | 94; 89; 85 | 0; 0; 0 |
| 4 KB | volume killed | 5 | 20,193; 21,290; 21,267 | 8; 7; 9 | 16; 15; 18 | 13; 13; 12 | 0; 0; 0 | 18; 16; 18 | 103; 89; 89 | 102; 85; 88 | 100; 0; 0 |
| 4 KB | volume paused | 3 | 22,817; 19,850; 23,750 | 11; 9; 8 | 31; 32; 17 | 16; 22; 14 | 0; 0; 0 | 20; 18; 15 | 221; 206; 206 | 219; 205; 149 | 200; 200; 200 |
| 4 KB | volume paused | 5 | 22,698; 23,295; 24,515 | 9; 7; 9 | 15; 15; 19 | 12; 12; 15 | 0; 0; 0 | 19; 14; 18 | 211; 212; 210 | 209; 209; 207 | 200; 200; 200 |
| photos | leader killed | 3 | 3,974; 3,969; 4,197 | 40; 39; 68 | 59; 40; 133 | 44; 28; 33 | 3,400; 0; 3,400 | 75; 71; 116 | 118; 78; 141 | 118; 78; 77 | 100; 0; 0 |
| photos | leader killed | 5 | 4,194; 4,282; 3,928 | 62; 51; 29 | 109; 42; 139 | 53; 26; 28 | 4,000; 1,000; 500 | 105; 100; 74 | 140; 90; 158 | 105; 90; 95 | 300; 0; 0 |
| photos | leader paused | 3 | 4,043; 4,212; 3,749 | 43; 43; 33 | 145; 126; 126 | 131; 104; 96 | 3,800; 3,100; 1,200 | 88; 99; 62 | 585; 600; 650 | 585; 600; 650 | 1,000; 1,100; 800 |
| photos | leader paused | 5 | 3,939; 4,014; 3,897 | 40; 18; 43 | 108; 83; 84 | 98; 68; 73 | 2,600; 900; 3,500 | 78; 53; 92 | 625; 583; 595 | 625; 583; 595 | 700; 700; 700 |
| photos | volume killed | 3 | 3,941; 4,543; 4,305 | 82; 127; 51 | 59; 219; 74 | 43; 191; 64 | 4,000; 4,000; 4,000 | 126; 189; 100 | 130; 241; 159 | 113; 241; 159 | 400; 1,000; 100 |
| photos | volume killed | 5 | 3,585; 3,995; 3,941 | 46; 23; 44 | 54; 71; 99 | 38; 45; 76 | 600; 200; 4,000 | 87; 56; 86 | 120; 135; 156 | 120; 135; 156 | 100; 100; 800 |
| photos | volume paused | 3 | 3,812; 4,218; 3,441 | 28; 52; 41 | 64; 132; 36 | 56; 99; 30 | 900; 500; 1,100 | 68; 101; 79 | 251; 308; 239 | 251; 308; 239 | 100; 200; 400 |
| photos | volume paused | 5 | 4,365; 4,373; 4,290 | 33; 34; 88 | 104; 92; 178 | 65; 55; 111 | 1,000; 600; 4,000 | 69; 72; 128 | 246; 259; 306 | 246; 259; 306 | 100; 200; 3,900 |

The goals for the slowest get, the slowest put and the recovery were 100, 300 and 300 ms for a killed leader, 150, 700 and 1,000 for a paused one, and 100, 250 and 300 for a volume.
With photos on one core per gateway, 80% of a closed loop's rate already exceeds the p99 limit of gets without a fault, so their recovery says little.

### Zones

12 volumes, 3 coordinators and 3 gateways in 3 zones, with 2 ms of added round trip, at 60% of a closed loop's rate. The zone is gone for 6 s, and its gateway gets load again 5 s after the return. Until
then the other two run at 90%. *Return* covers the 10 s after it.

| objects | zone | ops/s | get p99 before | slowest get | get p99.9 | get recovery | slowest put | put p99.9 | put recovery | return: get p99 | slowest get | put p99 | slowest put |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 KB | the leader's is cut off | 14,956; 14,684; 15,071 | 8; 7; 7 | 93; 107; 101 | 38; 41; 39 | 1,800; 1,700; 1,900 | 1,178; 1,212; 1,349 | 1,170; 1,211; 1,349 | 1,800; 1,600; 2,000 | 48; 23; 42 | 103; 67; 95 | 85; 49; 77 | 118; 86; 118 |
| 4 KB | the leader's loses power | 14,101; 14,040; 14,486 | 7; 7; 7 | 68; 63; 137 | 37; 36; 37 | 500; 500; 2,100 | 1,193; 1,108; 1,285 | 1,189; 1,106; 1,285 | 1,400; 1,400; 2,100 | 24; 26; 23 | 63; 59; 58 | 80; 76; 52 | 134; 124; 105 |
| 4 KB | a follower's is cut off | 15,775; 14,529; 15,126 | 8; 7; 7 | 1,278; 183; 172 | 59; 31; 21 | 4,700; 300; 0 | 2,022; 1,331; 1,328 | 1,990; 1,329; 1,326 | 3,900; 2,200; 2,500 | 2,341; 25; 24 | 3,223; 58; 51 | 2,686; 48; 49 | 3,416; 79; 75 |
| photos | the leader's is cut off | 2,420; 2,872; 2,805 | 21; 18; 21 | 191; 134; 209 | 38; 50; 60 | 2,300; 1,900; 4,400 | 1,229; 1,220; 1,289 | 1,229; 1,220; 1,289 | 1,800; 1,800; 2,700 | 22; 54; 57 | 66; 128; 141 | 67; 109; 122 | 97; 156; 184 |
| photos | the leader's loses power | 2,504; 2,779; 2,536 | 23; 15; 16 | 237; 124; 223 | 44; 46; 58 | 2,200; 3,200; 3,600 | 1,298; 1,217; 1,262 | 1,298; 1,217; 1,262 | 1,800; 2,500; 2,000 | 41; 38; 29 | 127; 84; 83 | 94; 89; 75 | 150; 187; 111 |
| photos | a follower's is cut off | 3,022; 3,029; 2,552 | 30; 17; 16 | 348; 702; 314 | 101; 93; 55 | 6,000; 5,800; 2,100 | 1,350; 1,776; 1,430 | 1,350; 1,776; 1,430 | 3,400; 5,800; 2,000 | 236; 91; 27 | 408; 165; 56 | 347; 153; 71 | 458; 207; 135 |

The run with latencies of 3 s had the highest rate of its size. Its backlog lasted into the return, as [that of a gateway near its capacity](../resuming-writes.md#refusals-at-80-load) does; it was not profiled.

## Earlier single runs on the same kind of machine

Each had the machine to itself. 8f16d671 ran on untouched memory, and 23844d2f on touched memory.

| commit | objects | coordinators | slowest get and put: leader killed | leader paused | volume killed | volume paused |
|---|---|---|---|---|---|---|
| 8f16d671 | 4 KB | 3 | 32; 97 | 1,045 refusals, and the generator ran out of descriptors | 42; 96 | 26; 209 |
| | | 5 | 100; 101 | 3,889; 4,069 | | |
| | photos | 3 | 376; 476 | 129; 601 | 91; 149 | 177; 285 |
| | | 5 | 141; 228 | 115; 594 | | |
| 23844d2f | 4 KB | 3 | 36; 77 | 33; 553 | | |
| | | 5 | 38; 90 | 45; 552 | | |
| | photos | 3 | 185; 225 | 68; 581 | 92; 181 | 210; 255 |
