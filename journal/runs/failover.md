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

## Third series

15b95b69, with [the gateway's order of work](../gateway-scheduling.md), on a virtual machine with 32 cores. Three clusters ran at a time on 10 or 11 cores each, so the rates are
lower than in the second series. A cell lists the three runs in order. No request failed in these 78 runs. *Open loop* means 80% of the highest rate within the p99 limits,
which was 68 to 93% of a closed loop's. The last two rows have neither the queue nor the priority of gets.

| objects | fault | coordinators | closed loop, ops/s | offered ops/s | gateway CPU before, % | get p99 before | slowest get | get p99.9 | get recovery | put p99 before | slowest put | put p99.9 | put recovery |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 KB | leader killed | 3 | 23,093; 23,818; 26,008 | 18,474; 19,054; 20,806 | 87; 88; 90 | 21; 7; 8 | 29; 30; 25 | 26; 25; 21 | 0; 100; 0 | 42; 16; 17 | 89; 70; 81 | 85; 69; 79 | 0; 0; 0 |
| 4 KB | leader killed | 5 | 20,569; 22,210; 24,725 | 16,455; 17,768; 19,780 | 86; 90; 90 | 14; 12; 12 | 26; 29; 29 | 23; 23; 24 | 0; 0; 100 | 29; 23; 22 | 91; 81; 79 | 81; 79; 76 | 0; 0; 0 |
| 4 KB | leader paused | 3 | 22,286; 23,766; 25,432 | 17,829; 19,013; 20,345 | 86; 91; 90 | 14; 9; 8 | 41; 34; 53 | 37; 30; 43 | 700; 700; 600 | 25; 19; 17 | 547; 543; 566 | 546; 542; 561 | 700; 600; 700 |
| 4 KB | leader paused | 5 | 20,486; 22,715; 22,387 | 16,389; 18,172; 17,909 | 83; 88; 88 | 14; 8; 7 | 46; 43; 71 | 42; 38; 37 | 800; 600; 600 | 28; 18; 18 | 556; 557; 547 | 554; 554; 543 | 800; 700; 700 |
| 4 KB | volume killed | 3 | 22,893; 24,903; 26,027 | 18,315; 19,922; 20,822 | 88; 90; 90 | 9; 16; 12 | 20; 23; 25 | 16; 14; 13 | 0; 0; 0 | 20; 27; 23 | 91; 101; 96 | 88; 100; 95 | 0; 0; 0 |
| 4 KB | volume killed | 5 | 21,256; 22,539; 24,024 | 17,005; 18,031; 19,219 | 84; 86; 86 | 13; 11; 11 | 64; 27; 60 | 17; 17; 21 | 0; 0; 0 | 25; 24; 24 | 119; 107; 112 | 116; 103; 110 | 100; 0; 0 |
| 4 KB | volume paused | 3 | 21,702; 25,453; 23,799 | 17,362; 20,362; 19,039 | 88; 92; 86 | 10; 9; 7 | 51; 23; 28 | 34; 15; 13 | 1,100; 0; 0 | 19; 18; 16 | 208; 213; 212 | 205; 213; 210 | 200; 200; 200 |
| 4 KB | volume paused | 5 | 21,715; 20,799; 22,351 | 17,372; 16,639; 17,881 | 88; 88; 87 | 12; 9; 12 | 26; 23; 16 | 14; 19; 13 | 0; 0; 0 | 23; 20; 22 | 213; 221; 210 | 211; 220; 208 | 200; 200; 200 |
| photos | leader killed | 3 | 4,016; 4,379; 4,184 | 3,212; 3,503; 3,347 | 82; 80; 74 | 16; 13; 11 | 32; 32; 21 | 29; 28; 19 | 1,500; 100; 0 | 75; 54; 48 | 108; 108; 108 | 108; 108; 108 | 0; 0; 0 |
| photos | leader killed | 5 | 4,056; 4,290; 4,539 | 3,245; 3,432; 3,631 | 86; 80; 84 | 21; 13; 14 | 39; 42; 41 | 25; 30; 30 | 1,200; 100; 300 | 108; 49; 53 | 180; 115; 136 | 180; 104; 115 | 1,200; 300; 0 |
| photos | leader paused | 3 | 4,362; 4,146; 4,750 | 3,490; 3,317; 3,800 | 84; 78; 84 | 14; 12; 13 | 58; 49; 45 | 45; 42; 40 | 700; 800; 700 | 70; 54; 59 | 565; 580; 617 | 565; 580; 617 | 1,000; 1,500; 700 |
| photos | leader paused | 5 | 3,892; 4,289; 4,277 | 3,113; 3,431; 3,421 | 82; 88; 84 | 14; 15; 14 | 71; 57; 66 | 69; 48; 56 | 700; 700; 700 | 57; 74; 77 | 619; 623; 612 | 619; 623; 612 | 800; 1,000; 800 |
| photos | volume killed | 3 | 4,424; 4,006; 4,614 | 3,539; 3,204; 3,691 | 83; 76; 85 | 13; 11; 14 | 42; 30; 40 | 27; 27; 21 | 1,100; 200; 0 | 66; 51; 62 | 194; 123; 145 | 194; 123; 145 | 2,000; 200; 100 |
| photos | volume killed | 5 | 4,171; 4,626; 4,601 | 3,336; 3,701; 3,680 | 78; 82; 88 | 12; 14; 18 | 38; 39; 37 | 23; 19; 24 | 0; 0; 0 | 54; 67; 86 | 104; 175; 306 | 104; 142; 197 | 0; 1,600; 100 |
| photos | volume paused | 3 | 4,198; 4,349; 4,327 | 3,359; 3,479; 3,462 | 78; 80; 82 | 15; 13; 12 | 31; 30; 22 | 22; 24; 17 | 0; 0; 0 | 61; 82; 67 | 240; 214; 230 | 240; 214; 230 | 600; 200; 200 |
| photos | volume paused | 5 | 4,362; 4,364; 4,429 | 3,490; 3,491; 3,543 | 86; 82; 82 | 15; 13; 12 | 38; 27; 27 | 26; 23; 24 | 600; 0; 0 | 112; 71; 61 | 286; 208; 261 | 286; 208; 261 | 600; 200; 200 |
| photos, open loop | leader killed | 3 | 4,258; 3,986; 4,556 | 2,853; 2,955; 3,052 | 69; 74; 72 | 11; 11; 10 | 118; 23; 23 | 26; 19; 17 | 0; 0; 0 | 48; 47; 38 | 343; 102; 95 | 80; 102; 95 | 0; 300; 0 |
| photos, open loop | leader killed | 5 | 4,417; 4,352; 4,146 | 2,813; 2,916; 2,778 | 74; 76; 70 | 11; 10; 9 | 131; 19; 50 | 31; 15; 20 | 600; 0; 0 | 66; 61; 45 | 399; 82; 104 | 116; 82; 92 | 0; 0; 0 |
| photos, open loop | leader paused | 3 | 4,186; 4,066; 4,786 | 3,104; 3,015; 3,206 | 76; 77; 74 | 13; 11; 10 | 158; 38; 50 | 72; 36; 41 | 4,000; 500; 600 | 52; 59; 48 | 575; 589; 575 | 575; 589; 575 | 4,000; 700; 700 |
| photos, open loop | leader paused | 5 | 3,886; 3,837; 3,929 | 2,881; 2,704; 2,379 | 74; 68; 64 | 11; 10; 11 | 47; 35; 25 | 41; 33; 24 | 600; 500; 0 | 53; 44; 43 | 619; 551; 550 | 619; 551; 550 | 600; 500; 600 |
| photos, open loop | volume killed | 3 | 3,981; 3,803; 4,335 | 2,806; 2,820; 3,056 | 73; 72; 75 | 10; 9; 12 | 27; 30; 25 | 17; 22; 21 | 0; 0; 0 | 47; 44; 56 | 100; 143; 127 | 83; 143; 127 | 0; 800; 100 |
| photos, open loop | volume killed | 5 | 4,700; 4,043; 4,250 | 2,571; 2,849; 2,995 | 70; 68; 72 | 9; 8; 10 | 19; 23; 25 | 14; 17; 15 | 0; 0; 0 | 52; 37; 55 | 103; 134; 121 | 94; 134; 121 | 0; 100; 0 |
| photos, open loop | volume paused | 3 | 4,236; 4,673; 4,390 | 2,838; 3,293; 3,255 | 72; 74; 80 | 12; 11; 16 | 21; 22; 23 | 19; 18; 18 | 0; 0; 0 | 55; 58; 73 | 227; 207; 209 | 227; 207; 209 | 200; 200; 200 |
| photos, open loop | volume paused | 5 | 4,071; 4,425; 4,914 | 2,727; 3,119; 2,828 | 72; 72; 70 | 11; 13; 12 | 31; 23; 27 | 20; 18; 15 | 0; 0; 0 | 51; 55; 40 | 216; 189; 208 | 216; 189; 208 | 200; 200; 200 |
| photos, without both changes | leader paused | 3 | 4,704; 4,682; 4,891 | 3,764; 3,746; 3,913 | 86; 84; 84 | 35; 22; 26 | 104; 176; 109 | 83; 121; 100 | 4,000; 2,300; 2,400 | 85; 50; 61 | 573; 610; 613 | 573; 610; 613 | 800; 1,000; 1,000 |
| photos, without both changes | leader paused | 5 | 4,267; 4,463; 4,434 | 3,413; 3,570; 3,547 | 88; 82; 82 | 60; 28; 48 | 90; 104; 97 | 70; 94; 92 | 900; 1,300; 1,500 | 119; 53; 93 | 585; 584; 608 | 585; 584; 608 | 700; 800; 800 |

| runs of 24 that met the goals | slowest requests | recovery |
|---|---|---|
| 4 KB | 24 | 23 |
| photos | 21 | 17 |
| photos, open loop | 21 | 21 |

With photos at the higher load, all three misses of a maximum are puts after a volume's fault. Those of the open loop are three runs that ran at the same time; the cause is unknown.

### Zones, by phase

The full series of zones was not repeated. These six runs had the queue and the first, ineffective priority of gets. A follower's zone was cut off, with two clusters at a time on 16 cores each.
No request failed. The last three columns list, for each second, the second highest of its ten get p99s.

| objects | ops/s | slowest get; put | return: get p99; put p99 | CPU of a gateway; the leader in its first 5 s, % | last 3 s of the outage | first 5 s of the return | with the third gateway |
|---|---|---|---|---|---|---|---|
| 4 KB | 14,059 | 139; 1,309 | 26; 53 | 94; 44 | 12, 13, 35 | 22, 11, 27, 12, 16 | 11, 43, 10, 28, 15 |
| 4 KB | 14,258 | 90; 1,291 | 17; 46 | 92; 43 | 12, 15, 16 | 10, 9, 8, 12, 11 | 10, 36, 17, 13, 17 |
| 4 KB | 13,378 | 102; 1,277 | 15; 45 | 93; 42 | 14, 22, 36 | 13, 11, 16, 16, 12 | 9, 12, 18, 26, 12 |
| photos | 2,557 | 318; 1,350 | 42; 104 | 93; 32 | 40, 37, 35 | 46, 36, 71, 50, 25 | 23, 16, 19, 17, 18 |
| photos | 2,263 | 294; 1,335 | 18; 66 | 81; 28 | 17, 23, 26 | 29, 19, 26, 19, 25 | 23, 13, 15, 15, 16 |
| photos | 2,195 | 224; 1,468 | 18; 65 | 79; 31 | 22, 26, 17 | 27, 14, 16, 22, 16 | 24, 18, 14, 14, 16 |

The first 5 s of the return resemble the end of the outage, so the latency is mostly that of two gateways with the load of three. The peaks of 26 to 43 ms with 4 KB after the third gateway's
return are not explained.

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

## With the default number of cores

4 KB at 60% of a closed loop's rate, in three alternated runs of 12c135ac, with 6261bab9 in parentheses. Times are in ms. The closed loop gave about 70,000 operations per second (57,000),
so the load of 12c135ac was 21% higher.

| leader | slowest get | slowest put | put recovery |
|---|---|---|---|
| killed | 20; 29; 25 (24; 27; 31) | 66; 64; 62 (63; 66; 57) | |
| paused | 30; 29; 29 (56; 43; 40) | 540; 545; 545 (530; 541; 532) | 800 (600) |

## Why photos missed the goals

These runs belong to [the comparison with and without the queue](../gateway-scheduling.md#why-the-queue-was-removed), and each cell has the three with it first. All had photos and 3 coordinators.

| fault | 80% of | offered ops/s | put p99 before | slowest put | get recovery | put recovery |
|---|---|---|---|---|---|---|
| **none** | the closed loop | 3,559; 3,862; 3,939; 3,303; 3,220; 3,681 | 60; 81; 65; 69; 47; 56 | 129; 112; 357; 107; 105; 129 | 0; 0; 0; 0; 0; 400 | 400; 200; 800; 0; 0; 0 |
| **none** | the closed loop | 3,502; 3,770; 3,745; 3,931; 3,324; 3,698 | 122; 68; 76; 78; 71; 88 | 112; 147; 134; 134; 122; 130 | 0; 0; 0; 400; 0; 0 | 0; 0; 0; 200; 0; 0 |
| **none** | the open loop | 3,229; 3,651; 3,227; 3,083; 3,473; 3,367 | 98; 62; 59; 60; 65; 60 | 115; 182; 85; 89; 130; 128 | 0; 400; 0; 0; 0; 0 | 0; 500; 0; 0; 300; 400 |
| volume killed | the open loop | 3,191; 3,219; 3,082; 3,045; 3,412; 3,263 | 59; 42; 43; 45; 39; 45 | 113; 90; 93; 126; 104; 90 | 0 | 100; 0; 0; 0; 100; 0 |

**Without any fault, 6 of 18 runs missed the recovery of 300 ms, and one the maximum of 250.** With a fault, 7 of 24 had missed the recovery. So those misses were the measurement's. A window of 0.1 s holds about 40 puts, whose
p99 is their maximum. If 0.3% of the puts take over 100 ms, the load is well within its limit, and yet one of 10 such windows exceeds it in 70% of the runs.

A window is therefore now extended until it holds 300 requests, which takes about 0.8 s for puts of photos, and little more than 0.1 s otherwise. **That is more lenient:** it allows 2 slow requests. The former figure is
still reported, as *strict*.

One kind of miss is the system's. A put that was staged just before a volume's pause waits 200 ms for that volume's mark, so the slowest put takes 200 ms plus its own time. That is about 210 ms for 4 KB, and can exceed 250 for a large photo
on a busy gateway. The timeout was not shortened, because a write on a slow disk would then more often be acknowledged without its mark.

### The zone's return

The same comparison had 18 runs of zones, at 60% of the capacity. *Outage* is its last 3 s, *return* the 5 s in which the zone's nodes run but its gateway has no load, and *rejoin* the next 5 s. No request failed.

| objects, zone | offered ops/s | slowest get | slowest put | get p99: outage | return | rejoin | put p99: outage | return | rejoin |
|---|---|---|---|---|---|---|---|---|---|
| 4 KB, a follower's is cut off | 11,848 to 12,435 | 93; 114; 112; 90; 72; 116 | 1,278 to 1,332 | 17; 18; 24; 16; 14; 13 | 10; 10; 15; 10; 9; 11 | 13; 16; 14; 12; 15; 9 | 56 to 83 | 35 to 42 | 35 to 49 |
| 4 KB, the leader's loses power, open loop | 10,995 to 12,256 | 74; 73; 68; 87; 52; 73 | 1,152 to 1,298 | 33; 20; 21; 44; 22; 39 | 12; 25; 17; 17; 25; 12 | 28; 12; 11; 15; 20; 16 | 71 to 89 | 39 to 81 | 39 to 79 |
| photos, the same | 1,836 to 2,249 | 48; 49; 43; 39; 47; 38 | 1,162 to 1,304 | 14 in all | 31; 19; 17; 15; 14; 15 | 13; 15; 13; 12; 13; 12 | 61 to 76 | 113; 80; 75; 70; 75; 75 | 52 to 76 |

In the second series, the return had exceeded a limit in 12 of 18 runs. Here 2 did, at a lower load, but 9 in [the fourth series](#fourth-series). The main cause was probably neither repair nor catch-up: two gateways carry the load of three until the third rejoins,
and at 90% of their capacity gets waited for puts. With 4 KB, the return is mostly faster than the outage before it.

On 4 shared cores, a return from a power loss had a peak of 194 ms in its first 0.3 s, while its 6 processes started, and one from a partition had none. That contention belongs to a test on one machine, and
probably explains the 31 ms above. The 28 ms of one rejoin were not examined. Its gateway starts without connections then.

## Fourth series

b82e105a, with `tools/measure-failover 3` on a virtual machine with 32 cores, after 56 GB of its memory had been touched. The method was fixed beforehand: photos run at 80% of the open-loop capacity, and 4 KB at
80% of a closed loop's rate. Zones have 60% of the same. These are all 69 runs, and no request failed. *Recovery* has windows of at least 300 requests, and *strict* those of 0.1 s, as in the earlier series.

| objects | fault | coordinators | closed loop, ops/s | offered ops/s | gateway CPU before, % | get p99 before | slowest get | get p99.9 | get recovery | strict | put p99 before | slowest put | put p99.9 | put recovery | strict |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 KB | leader killed | 3 | 23,743; 24,593; 25,398 | 18,995; 19,675; 20,318 | 87; 86; 92 | 10; 7; 23 | 26; 20; 37 | 23; 17; 23 | 0; 0; 0 | 0; 0; 0 | 21; 16; 35 | 81; 73; 83 | 75; 72; 81 | 0; 0; 0 | 0; 0; 0 |
| 4 KB | leader killed | 5 | 23,029; 22,796; 24,436 | 18,423; 18,237; 19,549 | 88; 87; 88 | 21; 12; 17 | 30; 26; 36 | 24; 21; 23 | 0; 0; 0 | 0; 0; 0 | 36; 24; 30 | 92; 80; 79 | 89; 79; 77 | 0; 0; 0 | 0; 0; 0 |
| 4 KB | leader paused | 3 | 23,685; 26,882; 27,935 | 18,948; 21,505; 22,348 | 87; 89; 89 | 10; 7; 9 | 40; 53; 54 | 37; 42; 50 | 500; 1,000; 700 | 500; 1,000; 700 | 22; 15; 19 | 549; 564; 561 | 547; 562; 561 | 700; 1,100; 800 | 700; 1,100; 800 |
| 4 KB | leader paused | 5 | 22,081; 23,131; 24,663 | 17,665; 18,505; 19,730 | 84; 88; 88 | 12; 17; 14 | 48; 41; 44 | 36; 33; 36 | 800; 700; 1,000 | 800; 700; 1,000 | 25; 32; 27 | 560; 554; 584 | 558; 553; 583 | 800; 700; 900 | 800; 700; 900 |
| 4 KB | volume killed | 3 | 23,982; 27,323; 27,250 | 19,186; 21,859; 21,800 | 85; 89; 88 | 8; 7; 8 | 25; 16; 20 | 13; 14; 14 | 0; 0; 0 | 0; 0; 0 | 17; 16; 16 | 65; 95; 84 | 64; 93; 81 | 0; 0; 0 | 0; 0; 0 |
| 4 KB | volume killed | 5 | 24,579; 23,884; 24,558 | 19,663; 19,107; 19,646 | 86; 87; 88 | 15; 12; 12 | 38; 15; 22 | 18; 13; 16 | 0; 0; 0 | 0; 0; 0 | 28; 23; 24 | 98; 72; 92 | 91; 71; 87 | 0; 0; 0 | 0; 0; 0 |
| 4 KB | volume paused | 3 | 24,722; 26,987; 26,502 | 19,778; 21,590; 21,202 | 87; 88; 88 | 7; 8; 8 | 15; 16; 15 | 12; 14; 12 | 0; 0; 0 | 0; 0; 0 | 16; 15; 17 | 204; 214; 206 | 203; 212; 205 | 200; 200; 200 | 200; 200; 200 |
| 4 KB | volume paused | 5 | 23,388; 23,368; 33,558 | 18,710; 18,694; 26,846 | 87; 86; 88 | 20; 10; 27 | 27; 16; 76 | 20; 12; 63 | 0; 0; 400 | 0; 0; 400 | 36; 23; 42 | 214; 212; 219 | 212; 209; 217 | 200; 200; 200 | 200; 200; 200 |
| photos | leader killed | 3 | 3,898; 3,918; 4,383 | 2,747; 2,905; 3,089 | 72; 67; 70 | 11; 9; 9 | 21; 17; 24 | 20; 16; 21 | 0; 0; 0 | 0; 0; 0 | 50; 39; 42 | 92; 78; 100 | 87; 78; 82 | 0; 0; 0 | 0; 0; 0 |
| photos | leader killed | 5 | 4,617; 3,892; 4,994 | 3,093; 3,194; 3,181 | 76; 76; 76 | 17; 14; 9 | 27; 29; 22 | 20; 21; 22 | 0; 0; 0 | 0; 0; 0 | 55; 61; 46 | 152; 103; 103 | 106; 103; 103 | 0; 0; 0 | 600; 900; 600 |
| photos | leader paused | 3 | 3,885; 4,637; 4,483 | 2,738; 3,268; 3,160 | 74; 76; 72 | 11; 11; 9 | 56; 56; 32 | 34; 51; 32 | 700; 700; 700 | 700; 700; 700 | 46; 71; 44 | 610; 571; 567 | 610; 571; 567 | 700; 700; 600 | 700; 700; 600 |
| photos | leader paused | 5 | 4,293; 4,033; 4,650 | 2,876; 2,843; 2,961 | 70; 68; 70 | 10; 11; 10 | 37; 44; 37 | 32; 36; 34 | 600; 600; 600 | 600; 600; 600 | 49; 52; 50 | 577; 537; 598 | 577; 537; 598 | 600; 600; 600 | 600; 600; 600 |
| photos | volume killed | 3 | 4,049; 4,355; 4,659 | 2,853; 2,918; 3,122 | 74; 69; 74 | 11; 9; 11 | 39; 23; 20 | 29; 18; 17 | 600; 0; 0 | 600; 0; 0 | 52; 42; 44 | 87; 139; 122 | 87; 139; 122 | 0; 0; 0 | 0; 100; 0 |
| photos | volume killed | 5 | 4,207; 3,851; 4,052 | 2,965; 3,160; 3,498 | 78; 76; 80 | 11; 11; 13 | 23; 27; 33 | 17; 23; 21 | 0; 0; 0 | 0; 0; 0 | 64; 48; 64 | 105; 139; 143 | 105; 139; 114 | 0; 100; 0 | 0; 100; 100 |
| photos | volume paused | 3 | 4,468; 4,934; 4,753 | 3,149; 2,987; 2,878 | 78; 68; 66 | 12; 9; 10 | 23; 39; 23 | 18; 18; 17 | 0; 0; 0 | 0; 0; 0 | 49; 44; 40 | 171; 221; 191 | 171; 221; 191 | 200; 200; 200 | 1,000; 200; 200 |
| photos | volume paused | 5 | 4,427; 5,062; 4,716 | 3,120; 3,064; 3,497 | 75; 71; 82 | 10; 9; 13 | 31; 28; 34 | 19; 17; 32 | 0; 0; 800 | 0; 0; 800 | 58; 45; 61 | 165; 160; 170 | 165; 160; 170 | 200; 200; 200 | 200; 200; 800 |
| photos | none | 3 | 4,659; 4,859; 4,660 | 2,967; 3,256; 3,122 | 72; 76; 69 | 11; 11; 10 | 43; 24; 18 | 23; 14; 15 | 0; 0; 0 | 0; 0; 0 | 47; 52; 45 | 218; 86; 106 | 108; 86; 72 | 0; 0; 0 | 800; 0; 0 |

| runs of 24 that met the goals | slowest requests | recovery | strict recovery |
|---|---|---|---|
| 4 KB | 24 | 22 | 22 |
| photos | 24 | 22 | 18 |

**The recovery is missed in 4 of 48 runs, or 8 by the strict measure.** With 4 KB, puts took 1.1 s instead of 1 after a leader's pause, and gets 0.4 s instead of 0.3 after a volume's. The latter run had
20% more load than any other. With photos, the gets' p99 exceeded its limit 0.6 and 0.8 s after a volume's fault, although no get took over 39 ms. Runs without a fault have shown such windows too, but these were not traced.

### Zones in the fourth series

| objects | zone | offered ops/s | gateway CPU in the return, % | slowest get | get p99.9 | get recovery | get p99: outage | return | rejoin | slowest put | put p99.9 | put recovery | put p99: outage | return | rejoin |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 KB | the leader's is cut off | 10,969; 12,154; 12,645 | 84; 86; 87 | 50; 52; 44 | 41; 38; 38 | 500; 200; 500 | 11; 11; 11 | 9; 10; 10 | 12; 12; 28 | 1,206; 1,254; 1,122 | 1,189; 1,254; 1,121 | 1,400; 1,400; 1,300 | 41; 40; 43 | 37; 37; 36 | 43; 42; 63 |
| 4 KB | the leader's loses power | 10,982; 12,095; 12,499 | 86; 87; 88 | 67; 40; 57 | 37; 32; 34 | 1,200; 500; 100 | 20; 11; 10 | 19; 20; 26 | 16; 12; 16 | 1,173; 1,100; 1,169 | 1,161; 1,095; 1,141 | 2,400; 1,400; 1,400 | 72; 41; 36 | 68; 74; 91 | 45; 37; 49 |
| 4 KB | a follower's is cut off | 10,912; 12,157; 12,607 | 86; 85; 86 | 71; 89; 72 | 12; 26; 16 | 0; 200; 0 | 25; 12; 19 | 12; 9; 10 | 14; 11; 27 | 1,274; 1,276; 1,284 | 1,262; 1,272; 1,270 | 2,100; 1,900; 2,000 | 80; 54; 74 | 40; 38; 36 | 44; 38; 53 |
| photos | the leader's is cut off | 1,726; 2,080; 2,056 | 70; 72; 71 | 64; 43; 50 | 29; 28; 35 | 1,200; 100; 1,500 | 24; 12; 12 | 65; 12; 11 | 33; 30; 10 | 1,199; 1,175; 1,198 | 1,199; 1,175; 1,198 | 1,400; 1,600; 1,600 | 98; 55; 61 | 224; 62; 57 | 137; 114; 53 |
| photos | the leader's loses power | 1,648; 2,040; 1,844 | 70; 72; 65 | 53; 40; 62 | 27; 34; 54 | 1,300; 1,500; 1,200 | 23; 12; 12 | 40; 13; 12 | 203; 60; 11 | 1,305; 1,300; 1,177 | 1,305; 1,300; 1,177 | 1,300; 1,500; 1,400 | 98; 57; 57 | 148; 54; 55 | 744; 186; 57 |
| photos | a follower's is cut off | 1,755; 2,040; 2,212 | 73; 72; 76 | 40; 70; 52 | 14; 21; 15 | 0; 0; 0 | 24; 15; 12 | 44; 13; 14 | 30; 29; 20 | 1,244; 1,284; 1,378 | 1,244; 1,284; 1,378 | 1,500; 1,500; 1,600 | 106; 59; 59 | 188; 60; 78 | 118; 116; 82 |

**The return or the rejoin exceeded a limit in 9 of 18 runs.** Each phase is judged by itself, which is stricter than the 10 s of the second series. With 4 KB, three runs had a get p99 of 26 to 28 ms.

With photos, the three clusters of a round ran at the same time, and all missed in the first round, all missed by less in the second, and none in the third. That suggests a cause in the machine, such as the first use of
memory for the tmpfs, but it was not established. Cold connections of the rejoining gateway, and the moves of replicas back into the zone, are not excluded.
