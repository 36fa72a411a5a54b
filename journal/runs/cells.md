# Cells

Commit 62021e0c, on one idle AMD EPYC virtual machine with 32 cores. `tools/measure-cells` ran with `TMPDIR=/dev/shm`
and `DURATION=3s`, three times for each row. A sync in memory costs nothing, so batches of puts are smaller than on a
disk. No request failed, and no answer was wrong.

## CPU time

The target was a rise of at most 15% at equal load per cell. The columns of the roles are medians.

| Operation | Cells | Per second | µs in each run | Gateway | Coordinators | Volumes |
|---|---|---|---|---|---|---|
| Get | 1 | 1,500 | 570, 586, 640 | 316 | 97 | 174 |
| Get | 4 | 6,000 | 561, 553, 554 | 255 | 118 | 183 |
| Get | 16 | 24,000 | 477, 479, 483 | 164 | 131 | 185 |
| Get | 4 | 24,000 | 278, 260, 269 | 128 | 36 | 104 |
| Get | 1 | 24,000 | 165, 162, 158 | 101 | 15 | 47 |
| Put | 1 | 300 | 5,005, 5,159, 5,436 | 964 | 2,716 | 1,501 |
| Put | 4 | 1,200 | 5,315, 4,927, 5,148 | 802 | 2,836 | 1,511 |
| Put | 16 | 4,800 | 4,531, 4,722, 4,617 | 488 | 2,637 | 1,527 |
| Put | 4 | 4,800 | 2,487, 2,452, 2,486 | 453 | 1,147 | 880 |
| Put | 1 | 4,800 | 1,087, 1,083, 1,080 | 363 | 366 | 355 |

The target is met: with 16 cells a get costs 18% less and a put 11% less. The decrease comes from the one gateway,
which is busier with more cells. Coordinators and volumes alone need 16% more for a get and 2% less for a put. The load
per cell is low, because 16 cells must fit on the machine.

At equal total load, a get costs 1.7 times as much on 4 cells and 3.0 times on 16, and a put 2.3 and 4.3 times. Most of
the increase is on coordinators and volumes, which then receive few requests per read round, log entry and sync. Longer
batching windows would trade latency for it, and were not tried.

## Throughput

The target was 85% of linear. Each cell shares 8 cores with one gateway and one generator of 512 concurrent requests.
Every gateway serves all cells, and keys ascend.

| Cells | Gets per second | Of linear | Puts per second | Of linear |
|---|---|---|---|---|
| 1 | 53,118, 55,768, 58,598 | | 17,187, 17,578, 18,528 | |
| 2 | 87,445, 87,260, 92,234 | 78% | 33,646, 34,672, 34,912 | 99% |
| 4 | 131,569, 139,035, 136,042 | 61% | 53,445, 59,318, 59,205 | 84% |

**Gets miss the target, and puts miss it narrowly with 4 cells.** The cause was not profiled. Each gateway divides its
requests among all cells, so its batches per connection shrink as above. Four cells also occupy every core of the machine.

## Up to 3,008 stub volumes

`TestCells` in `test/scale` gives each cell 2 pinned cores for 3 coordinators, a process with 188 stub volumes, a gateway and `zalstore bench`. The stubs keep content in memory and sign their votes, so
the gateway's real client works against them and every get is verified. They send each heartbeat to all coordinators, which real volumes do only every second time. The gets read 6,000 keys, which the coordinators cache.
The namespaces of 1, 2 and 4 cells ran at the same time, on different cores of a machine with 32.

**The second series,** of commit 0d08f3a8, is the one in the manual. Its phases last 3 s, after 3 s of unmeasured gets, or 12 s with 16 cells.

| closed loop of 256 per gateway | cells | per second | p99, ms | median µs on gateways; leaders; followers; stubs |
|---|---|---|---|---|
| gets | 1 | 11,246; 13,226; 14,517 | 49; 41; 34 | 83; 6; 10; 28 |
| | 2 | 21,537; 23,211; 24,417 | 50; 41; 41 | 95; 7; 13; 31 |
| | 4 | 31,891; 40,320; 40,473 | 70; 53; 51 | 106; 10; 16; 38 |
| | 16 | 40,098; 44,752; 48,065 | 405; 417; 331 | 326; 69; 118; 143 |
| puts | 1 | 3,695; 4,217; 4,556 | 147; 130; 91 | 169; 85; 49; 107 |
| | 2 | 6,498; 6,913; 7,067 | 174; 200; 150 | 210; 107; 60; 135 |
| | 4 | 9,223; 13,315; 12,727 | 270; 171; 217 | 229; 120; 67; 160 |
| | 16 | 13,998; 18,446; 20,935 | 1,138; 1,613; 774 | 532; 307; 210; 360 |

The second run of the last row had 923 puts refused with `SlowDown`. No other request failed, and no answer was wrong.

| open loop | cells | µs on gateways | leaders | followers | p99, ms |
|---|---|---|---|---|---|
| 1,800 gets/s per gateway | 1 | 201; 177; 141 | 45; 38; 35 | 73; 59; 55 | 6; 6; 6 |
| | 2 | 264; 243; 236 | 60; 54; 55 | 93; 85; 86 | 13; 6; 5 |
| | 4 | 314; 297; 273 | 77; 70; 66 | 126; 121; 116 | 21; 6; 5 |
| | 16 | 409; 415; 402 | 99; 99; 93 | 165; 160; 150 | 114; 67; 49 |
| 250 puts/s per gateway | 1 | 566; 530; 617 | 1,119; 981; 946 | 875; 901; 864 | 14; 11; 11 |
| | 2 | 552; 556; 562 | 1,151; 1,126; 1,063 | 895; 902; 931 | 9; 11; 11 |
| | 4 | 677; 611; 647 | 1,170; 1,070; 1,091 | 910; 888; 898 | 10; 10; 10 |
| | 16 | 923; 910; 891 | 1,354; 1,326; 1,287 | 1,187; 1,162; 1,071 | 18; 17; 14 |

**Sixteen cells miss linear growth by far.** A get in their closed loop costs 656 µs, against 127 with one cell. Three causes were not separated:

- A gateway's 256 requests spread over 48 coordinators and 3,008 volumes, so almost no call shares a write or a read round.
- The nodes' idle work is part of every figure. The coordinators' alone is 15% of a core per cell, or 53 µs per get at that rate.
- All 32 virtual cores are busy, with 100,000 loopback connections. The open loop of gets needs 24 cores without its generators, which explains its p99.

A profile of one gateway beside 16 cells, at 1,800 gets/s, showed no function whose cost grows with the volumes or cells: 31% was system calls and 25% the scheduler.

**The first series,** of commit ccf17326, had phases of 2 s, 2 s of unmeasured gets, and a `--gc-headroom` of 128 MiB on the gateways.

| cells | gets per second | puts per second | get p99 of the open loop, ms |
|---|---|---|---|
| 1 | 9,454; 9,495; 11,120 | 3,138; 2,914; 4,213 | 6; 7; 6 |
| 2 | 18,505; 18,408; 20,699 | 4,742; 5,265; 6,367 | 6; 6; 6 |
| 4 | 33,797; 33,692; 37,671 | failed; 10,824; 12,566 | ; 7; 6 |
| 16 | failed; 46,638; 60,904 | ; 16,503; 17,859 | ; 970; 256 |

Both failures were in the run whose host withheld the most CPU time, and their messages were cut off. With 4 cells, a generator reported 120 bad operations, presumably `SlowDown` as above. With 16, the test
probably refused to merge the reports of its unmeasured gets, whose starts differed by over 1 s. That failure was reproduced and fixed.

**Wrong guess:** that the handshakes of 100,000 new connections made 16 cells slow. A warm-up of 12 s improved the open loop's p99, but not the rates.

**Found:** [`status` nearly timed out](../bugs/status-probes-all-volumes-at-once.md). No limit of a message's size was reached. A gateway has 2 connections per volume, one for content and
one for probes. With objects of 100 KB it had 7,180 descriptors, in one run. `ls`, `put` and `bucket create` took 71 to 105 ms with 16 cells, against 28 to 42 ms with one.

## An idle gateway

The target was 5% of a core. `TestIdleGateway`, which `TestCells` has replaced, connected one gateway to 16 stub cells with 3,008 stub
volumes. These are single runs on a busy machine.

| Open descriptors, about | CPU with frequent checks of idle connections | With a check every 30 s | Resident memory, MiB |
|---|---|---|---|
| 200–300 | 2.1% | 1.8% | 99 |
| 5,900 | 5.7% | 1.9% | 690 |
| 12,000 | 9.9% | 2.3% | 953 |

The timers of idle connections caused the miss, so a connection without calls is now checked every 30 s. Closing idle
connections instead would add a handshake to the next get. A gateway has at most 7 connections per volume. The memory
includes up to 512 MiB of headroom for the garbage collector.
