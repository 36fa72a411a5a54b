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

## An idle gateway

The target was 5% of a core. `TestIdleGateway` in `test/scale` connects one gateway to 16 stub cells with 3,008 stub
volumes. These are single runs on a busy machine.

| Open descriptors, about | CPU with frequent checks of idle connections | With a check every 30 s | Resident memory, MiB |
|---|---|---|---|
| 200–300 | 2.1% | 1.8% | 99 |
| 5,900 | 5.7% | 1.9% | 690 |
| 12,000 | 9.9% | 2.3% | 953 |

The timers of idle connections caused the miss, so a connection without calls is now checked every 30 s. Closing idle
connections instead would add a handshake to the next get. A gateway has at most 7 connections per volume. The memory
includes up to 512 MiB of headroom for the garbage collector.
