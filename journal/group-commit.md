# Group commit at the leader and on the volumes

## Problem

A log entry costs the 3 coordinators about 3 ms of CPU time whatever its size, and each volume that it touches about 0.5 ms for the
sync of a mark. Entries were [spaced](cost-of-a-commit.md) only from 2,500 puts per second on. At 300 photos per second, the coordinators took 40% of
a put's CPU time. The limit for a put's p99 is 100 ms, and a put took 9.

## The leader's rule

A commit or a delete waits 2 ms for each put that is staging, and at most 20 ms. The entry starts when the shortest of these waits ends. The
last of several callers therefore ends the wait of all, and a lone caller waits for nothing. A full group starts at once. That is half of the transactions in
doubt, within 16 to 128, but at least twice the number of volumes.

| option | verdict |
|---|---|
| A longer interval between all entries | [Rejected earlier](batched-commits.md), because it delays repair. Now only clients' writes wait, and any other command ends their wait. |
| A delay in proportion to the transactions in doubt | Not built. Waiting transactions are in doubt too, so the delay would raise itself. |
| A delay in proportion to the put's own staging time | Not built. A lone caller would wait for nobody. |
| A full group is a third of the transactions | 13,638 puts of 4 KB per second at 601 µs, against 12,902 at 530 with half, and 13,345 at 762 without the rule. One run each. Half was chosen for its CPU time. |
| Chunks of uploads wait, or count as staging | Not built. A chunk shares its entry's cost among 4 MiB, and would delay a lone photo. |

The Raft loop now also reuses the goroutines that append and apply. A new one grew its stack for every entry, which was 4% of the coordinators' profile. By itself,
that took them from 2,971 to 2,748 µs at 300 puts per second, in one run each, which is within the noise.

## Measurements

An idle machine with 32 cores and one disk ran `zalstore dev --gateways 3`, and `zalstore bench --put-percent 100` for 3 s after 2 s of warm-up. The builds
alternated three times, and each adds one change to the row above. *Before* is the code of that day without these changes. CPU times are µs per put.
*Machine* is all busy time in `/proc/stat`, with the generator and the kernel's workers. No request failed.

| 6 volumes, 300 photos/s, caches of 64 and 16 MB | p50, ms | coordinators | volumes | all servers | machine |
|---|---|---|---|---|---|
| before | 9.8; 8.1; 8.6 | 4,387; 3,876; 3,849 | 3,195; 2,913; 2,889 | 10,613; 9,568; 9,542 | 11,609; 10,611; 10,434 |
| the leader's rule | 9.9; 9.1; 9.5 | 2,994; 2,974; 2,840 | 2,873; 2,801; 2,806 | 8,818; 8,657; 8,474 | 10,152; 9,193; 8,899 |
| [one request that writes and syncs](durable-writes.md) | 9.1; 8.4; 8.5 | 2,927; 2,738; 2,813 | 2,659; 2,545; 2,571 | 8,413; 7,989; 8,099 | 8,736; 8,481; 8,529 |
| direct socket writes of stages and votes (not kept) | 8.4; 8.4; 7.9 | 2,815; 2,869; 2,650 | 2,426; 2,537; 2,327 | 7,929; 8,091; 7,523 | 8,265; 8,260; 7,589 |

| 30 volumes, 7,000 puts/s of 4 KB, about 60% load | p50, ms | coordinators | volumes | all servers | machine |
|---|---|---|---|---|---|
| before | 22.5; 22.5; 22.1 | 388; 390; 388 | 928; 903; 930 | 1,900; 1,878; 1,911 | 2,244; 2,226; 2,387 |
| the leader's rule | 21.6; 21.0; 23.7 | 271; 273; 280 | 871; 883; 865 | 1,739; 1,755; 1,750 | 2,085; 2,181; 2,098 |
| one request that writes and syncs | 21.2; 22.7; 21.9 | 274; 280; 280 | 878; 868; 886 | 1,757; 1,761; 1,770 | 1,987; 1,962; 1,985 |
| syncs two write windows apart (not kept) | 21.1; 20.2; 21.2 | 280; 271; 280 | 961; 932; 953 | 1,853; 1,795; 1,841 | 2,047; 2,041; 2,031 |
| direct socket writes of stages and votes (not kept) | 21.5; 21.5; 20.6 | 283; 279; 274 | 911; 903; 897 | 1,812; 1,787; 1,769 | 2,030; 2,004; 1,975 |

The direct socket writes gained 1 to 3% in the median. They always ran last, and gained nothing on 5 busy cores.

The closed loops and the leader's runs below had all changes, including the first form of the sync interval.

| 6 volumes, closed loop, default caches | | puts/s | all servers | machine |
|---|---|---|---|---|
| 4 KB, 256 in flight | 33daf671 | 10,671; 12,523; 12,733 | 1,144; 971; 900 | 1,136; 1,016; 931 |
| | before | 13,089; 15,278; 14,995 | 814; 655; 684 | 934; 743; 804 |
| | after | 12,764; 13,036; 13,762 | 610; 584; 557 | 676; 677; 627 |
| | and stages in the write window (not kept) | 12,220; 13,047; 13,408 | 631; 588; 567 | 695; 667; 633 |
| photos, 64 in flight | 33daf671 | 1,214; 1,362; 1,485 | 8,756; 5,471; 5,833 | 8,692; 6,155; 5,575 |
| | before | 1,233; 1,165; 383 | 5,063; 4,589; 5,678 | 5,849; 5,275; 5,788 |
| | after | 1,142; 1,166; 1,154 | 4,080; 4,092; 3,969 | 4,450; 4,660; 4,045 |

Against 33daf671, a small put takes 1.66 times less of the servers' time and 1.50 times less of the machine's. For a photo it is 1.43, which **misses** the goal of 1.5,
and 1.38. **The price is 13% of the rate of 256 callers,** each of which waits 2.5 ms longer. The rates of photos are the disk's, and 33daf671 ran first in each round. On
another machine, 64 callers put 2,215 photos per second without the leader's rule and 2,217 with it.

Fewer callers lose less, or gain. These are single runs with 4 KB, in which a full group was a third of the transactions:

| callers | puts/s without the rule; with it | µs of all servers |
|---|---|---|
| 4 | 785; 710 | 5,763; 3,637 |
| 16 | 2,132; 2,367 | 3,278; 1,570 |
| 64 | 7,090; 7,424 | 1,342; 1,117 |
| 256, on 30 volumes | 10,680; 11,329 | 1,322; 962 |

With 300 stub volumes and 30 clients, by the [earlier method](batched-commits.md):

| load | | leader | each follower | mark calls per put | median, ms | p99, ms |
|---|---|---|---|---|---|---|
| 25,000 puts/s | 33daf671 | 224; 219; 218 | 30; 28; 28 | 2.2 | 14; 14; 14 | 71; 38; 37 |
| | after | 108; 102; 104 | 21; 19; 20 | 0.58 | 39; 38; 38 | 57; 61; 58 |
| closed loop: 79,711; 81,140; 71,674 puts/s | after | 72; 68; 75 | 25; 24; 26 | 0.22 | 50; 49; 55 | 86; 78; 96 |

The leader's time is 2.1 times less, for 24 ms more of the median. That leaves about 40 ms of the limit for staging and the network, which was not measured on separate
machines. **The ceiling has not moved,** and is no safer above 80,000 puts per second than before. A saturated leader already had large entries. `Apply` takes 7 µs there.

## The volumes' sync interval

At the production peak a volume gets 250 replicas per second, so nearly each has its own sync. A volume cannot tell that load from one sequential caller, but the leader can.
While its write window is at its maximum, which needs 400 transactions in doubt, a volume starts batches 8 ms apart, unless 8 records or 2 MiB wait.

One disk cannot carry 400 transactions at that rate per volume, so the interval was forced on. Its gain at the real peak is therefore an **extrapolation**.

| 4 KB at 250 replicas/s per volume | without | with |
|---|---|---|
| 30 volumes on the idle machine, one run of a prototype: volumes; machine | 1,487; 3,545 | 1,107; 2,760 |
| p50 and p99, ms | 14; 25 | 26; 38 |
| 9 volumes on 5 busy cores, three alternated runs: volumes | 1,685; 1,213; 1,164 | 1,316; 1,118; 984 |

**Wrong guess:** that an interval of twice the window would gain at every load. At 7,000 puts per second it was about 3 ms, and cost the volumes 8% more, as the
table above shows. The shared disk's syncs probably took that long anyway, so only the timers remained.
