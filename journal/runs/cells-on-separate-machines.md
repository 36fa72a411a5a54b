# Cells on separate machines

These runs answer the [three questions](../measuring-on-machines.md#several-cells) that one machine left open. The code is 37b44834, driven by
[`tools/measure-machines`](../../tools/machines/README.md#several-cells), with the timer slack of the systemd units. Every answer was verified, and none was wrong.

The machines were virtual, on shared hosts, with a userspace tunnel as their network (a round trip of at least 2 ms). **The hosts withheld 10 to 30% of the CPU time
on average, and up to 78% on single machines.** Their processors were of different models.

## Histories through the loss of a zone

13 machines: 2 cells in 3 zones, each with 3 coordinators and 9 volumes on machines of 2 cores, and one gateway with the checker outside the zones.
The round trip between zones was 4 ms. `cell-history` moved 1,024 slots back and forth, converted objects and took backups.
A power loss killed the programs without closing their connections, and dropped their unsynced writes.

| run | faults | operations | moves | most stripes | verdict | gaps without an acknowledged put |
|---|---|---|---|---|---|---|
| 300 s | Each zone lost power for 30 to 35 s, one of them while cut off. One zone was cut off from all, and one from the other zones only. | 248,682 | 18 | 1,812 | passed | 0.7, 0.6 and 0.6 s at faults; 1.5 s as the workload ended |
| 190 s | 1% packet loss between two zones. All 12 machines lost power twice, all volumes once and all coordinators once, for 3 to 4 s. One zone could not send for 25 s. | 133,606 | 14 | 964 | passed | 7.3, 6.8, 3.3, 5.1 and 0.9 s |

No move had to be repeated, and no step needed an operator. The first history has 2,435 puts that were refused or have an unknown outcome. That looked like failures at first;
all ended at their own deadline. The workload abandons some puts within about 10 ms on purpose, and the four that were inspected are of that kind.

## Growth with the cells

32 machines in 4 equal groups. A group has 3 coordinators and 3 volume machines of 4 cores, with 2 volumes each, and 2 machines of 8 cores with a gateway and a generator.
The load is a closed loop of 2,000 requests per gateway for 13 s: objects of 1 KB, 12.2% puts, and uniform gets with a cache of 1 MiB.

**The first attempt could not compare anything.** One gateway served 7,900 to 40,500 requests per second within a minute, by its host's load and the concurrency. Forming a namespace anew for each run would
have put minutes between the variants. All three variants were therefore started side by side on different ports, and the load alternated every 22 s.

| round | 4 clusters of 1 cell | 2 clusters of 2 cells | of the first column | 1 cluster of 4 cells | of the first column |
|---|---|---|---|---|---|
| 1 | 285,577 | 309,719 | 108% | 267,531 | 94% |
| 2 | 352,175 | 284,380 | 81% | 290,371 | 82% |
| 3 | 300,867 | 307,382 | 102% | 298,041 | 99% |
| 4 | 336,440 | 337,417 | 100% | 293,653 | 87% |
| 5 | 309,484, without one generator that started late | 337,297 | | 286,876 | |

The figures are sums of operations per second. In round 1 of the first column, one gateway served only 6,330 per second and refused 13,475 requests with `SlowDown`; no other request failed.
Run one after another on otherwise idle machines, the four groups added up to 338,963.

**Four cells reach 90% (82 to 99) of linear, and two 101% (81 to 108), against the goal of 85%.** The medians meet it, and one round of four does not. Against the groups run alone, the median of four cells is 86%.
The put p99 rises with the cells, from 240 to 296 ms in the median run: every gateway now waits for the slowest machine of all cells.

**The gateways were the limit,** with 9 to 23% idle time, while the leaders had 34 to 64%. So this shows that a gateway loses about a tenth when it divides its requests among four cells.
To see the cells as the limit, one cell was given all 8 gateways, and the four cells later 20:

| cells | gateways | operations per second | idle time of the volume machines, and of the leaders |
|---|---|---|---|
| 1 | 8 | 211,867; 201,278; 228,472 | 13 to 14%; 21 to 28% |
| 4 | 20 | 547,660, in one run of 20 s with 3,222 refused puts | 22%; 20% |

That is 2.6 times the rate with 2.5 times the gateways, and **only 65% of four times one cell's rate.** The two rows do not isolate the cause: the second has fewer gateways per cell,
each volume machine serves 20 connections with smaller batches instead of 8, and its hosts withheld 19% instead of 12%. Four cells with 32 gateways were not run.

## 410,000 operations per second

The same four cells with 20 gateway machines, 44 machines and 256 cores in all. The loop is open, with 12.2% puts. Five gateways that were slow in the saturated run got
less load, as a load balancer would give them: 11,000 per second instead of 23,800 in the first run. In the second, the slowest got 5,000 and the fast ones 24,200.
One leader is killed at half time, and stays down. The echo ran beside the load at 4,000 requests per second.

| run | operations per second | errors | get p50, p99, maximum (ms) | put p50, p99, maximum (ms) | echo p50, p99 (ms) | get, put p99 at the median gateway |
|---|---|---|---|---|---|---|
| 300 s, from 2 to 17 million keys | 411,673 | 1,785 `SlowDown` for puts, all in the first 4 s | 21, 270, 3,752 | 96, 565, 3,916 | 11, 90 | 163, 413 |
| 310 s, from 19 to 35 million keys | 410,649 | 299 `SlowDown` for puts, all in the first 2 s | 24, 283, 3,178 | 101, 877, 3,293 | 11, 102 | 178, 754 |

The second run was made 10 s longer after the first, so that 5 minutes would follow the step from no load. **It served 308 s without an error, and the first 296 s.**
A third was not made. **Both miss the p99 limits by far,** as does the echo the limit for gets.

- **The leader's death does not show.** Its successor led 69 and 29 ms after a follower saw the exit. At the median gateway, the slowest get of that second took 97 and 108 ms, and the slowest put 351 and 764 ms.
  The three seconds before had 84 to 147 ms for gets, and 402 to 1,397 ms for puts.
- **The slowest puts follow the slowest volume machine.** From second 147 to 196 of the second run, the slowest put of a second often took 1 to 2 s. The host of one volume machine was then withholding 65 to 78%.
  A cell of 3 machines has no fourth failure domain to use instead, so small cells pay for each slow machine.
- **Wrong guess: the refusals at the start come from [adaptive GOMAXPROCS](../adaptive-gomaxprocs.md).** The gateways alternated between the default and `--min-cores 8`, for three steps of 5 s each.
  The default had 0, 0 and 0 errors, and the fixed number 472, 0 and 3,039. The coordinators and volumes kept the default. The cause is not established. In that second each generator opens
  all its connections, and the gateways' admission starts from its state at rest.

## Extrapolation

The target of 100,000 puts and 720,000 gets per second is twice this load. For objects of 1 KB it would take **an estimated** 8 such cells and 40 gateway machines, if the share of linear
stays what it is from 2 to 4 cells; [one machine](cells.md) shows that batches shrink further with 16. These runs say nothing about photos' bandwidth, which is 288 GB/s at the target,
nor about lookups that wait for a disk.
