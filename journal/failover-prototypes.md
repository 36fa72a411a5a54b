# Prototypes for a faster failover

**Everything here is a prototype that was measured against 33daf671.** Their code is not in the repository.

## Problem and method

An election takes 0.5 s, but at the peak load, latency returned to normal only after 5 to 7 s.

The runs used 10 cores of a shared Zen 5 virtual machine with a load average of 10 to 340, loopback and a tmpfs. 3 coordinators and 3 gateways had a core
each, 6 volumes shared two, and the generator had two. The load was an open loop through S3 with 12% puts and uniform gets of 4 KB, without a gateway cache.
The gateways limited the capacity, which varied from 23,500 to 29,700 ops/s. Variants alternated, and a cell lists single runs.

- *Recovery* ends with the first second in which 8 of 10 intervals of 100 ms have a p99 within 25 ms for gets, or 100 ms for puts. "none" means not
  within the run.
- *Late gets* are those over 25 ms, counted in seconds of traffic.
- A high *p99 before* marks a run that had a backlog before the fault. Such runs were kept.

## Causes

In one traced kill at 65% of the capacity, clients saw the connection reset at once, but followers ignored it. There was a new leader after 0.50 s, and
the transactions in doubt were decided after 0.55 s. The backlog then drained until 2.2 s, at 24,000 instead of 28,000 ops/s.

1. The election timeout is 480 ms of the 500 ms outage. The election itself takes 17 to 19 ms.
2. Recovery takes about outage / (1 − utilization). That predicts 1.4 s at 65% and 5 s at 90%. The runs took 1.2 to 3.0 s at 65%, and 2.9 to over 9 s at
   81 to 90%, which explains the problem.
3. A backlog lowers the capacity. During the drain, page faults were 19% of the gateways' time instead of 4%, and timers 7% instead of 1%.
4. If gets keep flowing during the election, the waiting puts delay them afterwards, because all resume together.
5. Each doubling of a process's descriptor table blocks for 32 to 40 ms. With flowing gets, that stalled them for about 130 ms while connections rose.

## Options

| letter | prototype | lines |
|---|---|---|
| Q | Quorum reads: if the leader is 10 ms late, a client's round ends with the longest log of a majority. | 122 |
| E | Exit detection: a follower campaigns when its connection from the leader ends and a dial fails. | 84 |
| W | A limit of 32 concurrent writes per process. A real limit would have to adapt. | 13 |
| T | Short timeouts: heartbeat 25 ms, silence 150 ms, election 200 ms. | 3 |
| D | The descriptor tables are grown before the start. | |

### Quorum reads stay linearizable

Each voter reports the end of its log. Take the greatest (term, index) among a majority. By Raft's election restriction, the log that ends there has every
entry that was committed before the round. The existing check of the row then suffices: it is valid through that position, and no unapplied entry writes its
key. The 10 ms only select the path, so no clock affects an answer. As a fallback, quorum reads add no message.

| rule | condition |
|---|---|
| R8 | It needs new wording: the leader's commit index, or the longest log of a majority. |
| R16, R17 | No change. A member that has not joined does not answer, and every final entry is on a majority of the voters. |
| R20 | The majority must report one term ID, with which the row must not conflict. |
| Membership | No configuration entry may be unapplied, and the lists of voters must be equal. |
| R5 | A member stops answering after 2 s without a leader. **Unsolved:** that counts ticks, and misses a client that reaches only followers while the leader has [overdue entries](overdue-entries.md). |

Some reads still wait for the election: keys that the unapplied entries write, absent keys and listings. All reads wait if those entries include a command
without a key. With skewed gets and 30% overwrites, the slowest get therefore took 260 and 596 ms.

Q with E passed the simulation's random faults, and two runs of `historycheck` of 40 s under kills and pauses of the leader. No model covered it, and no
planted bug showed that those checks reach the new path.

### Exit detection has limits

A new leader existed 21 to 35 ms after SIGKILL. A power loss, a partition or a pause sends no reset. The kernel also frees a process's memory before it closes
its sockets. The close came after 2 ms for a small process, after 70 ms with 6 GiB in huge pages, and after 1,181 ms with 6 GiB in small pages (one run each).
A full coordinator has over 5 GiB.

## Results

At about 65% of the capacity:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader kill | 18000 | 33daf671 | 65; 12; 22 | 487; 504; 497 | 1326; 1097; 1026 | 1.8; 1.38; 1.35 | 3.0; 2.1; 1.9 | 1392; 938; 1078 | 3.3; 2.0; 1.8 | 0; 0; 0 |
| leader kill | 18000 | 33daf671+D | 9; 16; 7 | 502; 501; 484 | 1501; 956; 1384 | 1.95; 1.69; 1.8 | 3.2; 2.3; 3.0 | 1588; 1027; 1608 | none; 1.8; 2.9 | 0; 0; 0 |
| leader kill | 18000 | gets wait in the gateway | 8; 16; 13 | 501; 495; 500 | 907; 1132; 1077 | 1.29; 1.46; 1.54 | 1.7; 1.9; 2.1 | 996; 1265; 1078 | 1.6; 1.8; 2.0 | 0; 0; 0 |
| leader kill | 18000 | E | 7; 199; 11 | 28; 27; 29 | 66; 171; 64 | 0.05; 0.19; 0.06 | 0.1; 0.3; 0.1 | 200; 207; 95 | 0.0; 0.2; 0.0 | 0; 0; 0 |
| leader kill | 18000 | Q | 8; 79; 9 | 504; 485; 491 | 100; 99; 139 | 0.18; 0.08; 0.16 | 0.8; 0.7; 0.7 | 647; 606; 628 | 0.6; 0.6; 0.6 | 0; 0; 0 |
| leader kill | 18000 | Q+E+D | 9; 76; 12 | 29; 27; 21 | 33; 63; 19 | 0.01; 0.02; 0.0 | 0.0; 0.0; 0.0 | 68; 69; 70 | 0.0; 0.0; 0.0 | 0; 0; 0 |
| leader pause | 18000 | 33daf671 | 11; 13; 9 | 568; 494; 502 | 1368; 938; 803 | 1.87; 1.27; 1.01 | 2.8; 1.8; 1.2 | 1443; 675; 667 | 2.6; 1.5; 1.1 | 0; 0; 0 |
| leader pause | 18000 | gets wait in the gateway | 8; 12; 183 | 501; 496; 504 | 1488; 850; 1106 | 2.25; 1.11; 1.46 | 3.4; 1.5; 1.6 | 1451; 867; 1019 | 3.3; 1.3; 1.5 | 0; 0; 0 |
| leader pause | 18000 | T | 12; 13; 40 | 192; 205; 193 | 1146; 889; 612 | 1.24; 0.94; 0.82 | 2.3; 1.2; 1.0 | 1087; 1023; 676 | 2.2; 1.1; 0.9 | 0; 0; 0 |
| leader pause | 18000 | Q | 291; 10; 9 | 497; 497; 505 | 67; 83; 47 | 0.08; 0.08; 0.04 | 0.0; 0.0; 0.0 | 608; 615; 598 | 0.6; 0.6; 0.5 | 0; 0; 0 |
| leader pause | 18000 | Q+E+D | 12; 79; 7 | 498; 504; 498 | 67; 95; 73 | 0.05; 0.06; 0.08 | 0.0; 0.0; 0.0 | 613; 637; 613 | 0.6; 0.6; 0.6 | 0; 0; 0 |
| leader pause | 18000 | Q+E+T+D | 7; 16; 10 | 195; 197; 187 | 30; 87; 24 | 0.0; 0.13; 0.0 | 0.0; 0.0; 0.0 | 256; 311; 260 | 0.2; 0.3; 0.2 | 0; 0; 0 |

With W, not alternated with 33daf671. The runs at 22,500 were late before the fault:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader pause | 18000 | Q+E+W+D | 13; 6; 11 | 499; 492; 492 | 67; 214; 33 | 0.06; 0.24; 0.0 | 0.7; 1.7; 0.0 | 563; 840; 536 | 0.8; 1.7; 0.8 | 0; 0; 0 |
| leader kill | 18000 | Q+E+W+D | 10; 603; 15 | 34; 35; 22 | 25; 32; 22 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 83; 296; 76 | 0.0; 0.2; 0.0 | 0; 0; 0 |
| leader kill | 22500 | Q+E+W+D | 47; 601; 54 | 34; 25; 32 | 1451; 771; 389 | 1.9; 0.68; 0.84 | none; 1.1; none | 2248; 1046; 1172 | none; 1.4; none | 0; 0; 0 |

At 80% of a capacity that was measured before each round:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader kill | 80% | 33daf671 | 1410; 8; 723 | 470; 494; 496 | 1254; 957; 1037 | 3.77; 1.57; 1.57 | 4.5; 1.7; 2.2 | 1258; 1055; 1297 | 4.4; 1.6; 2.1 | 0; 0; 0 |
| leader kill | 80% | Q+E+D | 609; 17; 17 | 32; 27; 32 | 624; 92; 26 | 1.17; 0.18; 0.0 | 2.2; 0.7; 0.0 | 619; 101; 82 | 2.1; 0.0; 0.0 | 0; 0; 0 |
| leader kill | 80% | Q+E+W+D | 20; 22; 14 | 27; 33; 29 | 43; 40; 32 | 0.01; 0.01; 0.0 | 0.0; 0.1; 0.0 | 84; 92; 81 | 0.0; 0.0; 0.0 | 0; 0; 0 |
| leader pause | 80% | Q+E+W+D | 16; 171; 15 | 502; 502; 494 | 34; 743; 71 | 0.01; 0.35; 0.03 | 0.0; 0.0; 0.0 | 562; 906; 544 | 0.8; 0.8; 0.7 | 0; 0; 0 |

At nominally 80%, and at 81 to 90%. The errors are `503 SlowDown`:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader pause | 22500 | 33daf671 | 168; 1256; 1112 | 498; 482; 477 | 1622; 1430; 1250 | 5.1; 5.41; 3.01 | none; none; 4.8 | 1444; 1437; 1290 | none; none; 4.7 | 0; 1682; 0 |
| leader pause | 22500 | Q+E+D | 162; 1250; 7 | 482; 504; 499 | 162; 602; 201 | 0.25; 0.6; 0.32 | 0.9; 1.3; 1.0 | 681; 858; 667 | 0.8; 1.2; 0.8 | 0; 0; 0 |
| leader pause | 22500 | Q+E+W+D | 95; 12; 9 | 490; 496; 508 | 48; 53; 118 | 0.02; 0.05; 0.15 | 0.0; 0.0; 0.2 | 533; 540; 558 | 0.7; 0.8; 0.9 | 0; 0; 0 |
| leader kill | 24000 | 33daf671 | 10; 17; 1692 | 481; 494; 493 | 1071; 1501; 1584 | 4.78; 5.04; 8.58 | 7.0; 5.4; none | 1074; 1413; 1552 | 6.7; 5.2; none | 0; 0; 423 |
| leader pause | 24000 | 33daf671 | 1588; 119; 21 | 479; 492; 504 | 1275; 1542; 1161 | 5.22; 7.22; 3.09 | 5.5; none; 2.9 | 1343; 1688; 959 | 5.4; none; 2.7 | 1447; 0; 0 |
| leader kill | 24000 | Q+E+D | 17; 438; 12 | 22; 28; 28 | 33; 562; 606 | 0.0; 0.89; 0.5 | 0.0; 1.1; 0.0 | 82; 546; 637 | 0.0; 1.0; 0.0 | 0; 0; 0 |
| leader pause | 24000 | Q+E+D | 574; 445; 9 | 576; 481; 495 | 195; 1420; 887 | 0.62; 3.42; 2.14 | 1.1; none; 3.7 | 879; 1388; 1083 | 0.9; none; 3.5 | 0; 0; 0 |

Photos at half of their capacity of 5,500 ops/s:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| volume kill | 2800 | 33daf671 | 10; 19; 10 | – | 27; 37; 40 | 0.0; 0.01; 0.01 | 0.0; 0.0; 0.1 | 129; 148; 228 | 0.0; 0.1; 0.1 | 0; 0; 0 |
| volume pause | 2800 | 33daf671 | 16; 6; 14 | – | 76; 34; 38 | 0.03; 0.0; 0.01 | 0.3; 0.0; 0.0 | 212; 139; 230 | 0.2; 0.2; 0.3 | 0; 0; 0 |
| leader pause | 2800 | 33daf671 | 16; 8; 7 | 504; 488; 492 | 953; 1159; 608 | 0.99; 1.11; 0.62 | 1.2; 1.3; 0.7 | 843; 961; 598 | 1.1; 1.2; 0.7 | 0; 0; 0 |
| leader pause | 2800 | Q+E+D | 14; 14; 7 | 486; 481; 490 | 187; 269; 52 | 0.22; 0.23; 0.04 | 0.8; 0.9; 0.0 | 670; 794; 596 | 0.7; 0.8; 0.6 | 0; 0; 0 |

Volumes at 65%, and in the last row an election with the data on a disk. A dead volume needs no new design. The 200 ms of the puts are the timeout of the mark's sync:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| volume kill | 18000 | 33daf671 | 13; 303; 10 | – | 28; 25; 21 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 129; 149; 201 | 0.1; 0.1; 0.2 | 0; 0; 0 |
| volume pause | 18000 | 33daf671 | 12; 11; 6 | – | 35; 28; 20 | 0.01; 0.0; 0.0 | 0.0; 0.0; 0.0 | 202; 203; 202 | 0.2; 0.2; 0.2 | 0; 0; 0 |
| leader kill | 10000 | Q+E+D | 7; 12; 11 | 26; 24; 30 | 18; 20; 53 | 0.0; 0.0; 0.02 | 0.0; 0.0; 0.0 | 111; 110; 105 | 0.0; 0.0; 0.0 | 0; 0; 0 |

5 coordinators on 3 cores, and in the last row skewed gets with overwrites:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader pause | 16000 | 33daf671 | 12; 15 | 499; 487 | 1736; 1607 | 1.7; 1.67 | 2.9; 2.7 | 1571; 1507 | 2.8; 2.6 | 0; 0 |
| leader pause | 16000 | Q+E+D | 15; 10 | 497; 495 | 265; 77 | 0.3; 0.1 | 1.0; 0.0 | 764; 653 | 0.9; 0.6 | 0; 0 |
| leader pause | 18000, skewed | Q+E+D | 13; 27 | 492; 502 | 260; 596 | 0.32; 0.52 | 1.0; none | 717; 813 | 0.9; 0.9 | 0; 0 |

Go clients with 1 KB at 75% of about 100,000 ops/s, where the coordinators are the limit. The generator's own stalls disturbed these runs:

| fault | rate | variant | get p99 before, ms | new leader, ms | slowest get, ms | late gets, s of traffic | get recovery, s | slowest put, ms | put recovery, s | errors |
|---|---|---|---|---|---|---|---|---|---|---|
| leader pause | 75000 | 33daf671 | 20; 17; 16 | 481; 505; 491 | 766; 889; 1002 | 2.02; 2.97; 2.96 | 1.9; 3.6; none | 801; 1056; 815 | 1.9; 3.5; 2.2 | 0; 0; 0 |
| leader pause | 75000 | no hedges under backlog | 28; 13; 23 | 499; 497; 484 | 757; 680; 632 | 3.43; 3.01; 2.21 | none; 3.9; 1.4 | 988; 896; 644 | none; 3.9; 1.4 | 0; 0; 0 |
| leader pause | 75000 | Q+E | 10; 17; 78 | 491; 494; 484 | 178; 433; 201 | 0.37; 1.45; 0.53 | 0.9; none; 1.0 | 879; 889; 921 | 0.9; 0.9; 1.0 | 0; 0; 0 |

## Conclusion, and what failed

Q, E and W together kept the slowest get under 100 ms in 12 of 18 runs at 65 to 80% of the capacity. Puts still wait for the election timeout after a pause.

- Letting gets wait in the gateway instead of retrying gained nothing beyond the noise. Neither did suppressing hedged reads under a backlog.
- T alone left the slowest get at 612 to 1,146 ms, so it pays only with Q. It caused no election in one run of 25 s at saturation, but did not meet packet loss.
- D alone gained nothing.
- Go clients with 40,000 requests in flight never reached a steady state, so the runs used 9,000.
