# How much of a put's tail is the disk's

**Problem.** Five minutes of photos at 2,200 operations per second, with deletes, compaction and repair, had a put p99 of 565 ms. The limits are 100 ms for puts and
25 ms for gets, at 70% of the disk's rate. It was unknown whether the store or the disk was late.

**Result.** The limits are [missed at 70%](#at-70-of-the-sustained-rate) of a virtual disk's rate, where plain I/O without the store misses them too. They held in one run at 35%.

## Method

The load was that of `tools/measure-background-work --uniform --delete-percent 9`, on an idle machine with 32 cores, with a gateway cache of 32 MB. A volume was killed
halfway. Three probes used the same disk 30 times a second: a synced direct write of 400 KiB, one of 4 KiB, and a direct read of 400 KiB. The gateways logged every request's
stages. **Each row is one run,** and no answer was wrong.

The virtual disks differ. Disk A wrote 45 GB at 2.3 GB/s without slowing down. Disk B sustained about 0.45 GB/s once its burst allowance was used up, as that of the first run had.

| disk | load | code | p99 of puts; gets, ms | p99 of the write; read probe, ms |
|---|---|---|---|---|
| A | 2,200/s for 108 s, no deletes or repair | ac98e300 | 25; 7 | 4.1; 2.5 |
| A | 2,200/s for 156 s, with 59,244 repair copies, 1.3 GB compacted and 20,381 replicas scrubbed | ac98e300 | 38; 8 | 5.6; 2.6 |
| A | the same for 144 s, while the host withheld up to 6% of the cores | with [group commit](group-commit.md) | 59; 7 | 8.6; 3.5 |
| A | 128 in flight for 36 s without the volumes' caches, deletes or repair: 5,245/s | ac98e300 | 186; 23 | 49; 17 |
| B | 3,600/s for 120 s without those caches, with background work | with group commit | **4,915; 627** | 186; 114 |

| ms in the gateway, typical; from the 98th to the 99.5th percentile | receive and begin | stage | commit |
|---|---|---|---|
| first row | 1.3; 5.3 | 2.9; 11 | 4.0; 6.6 |
| second row | 1.4; 4.3 | 3.3; 17 | 4.8; 15 |
| fourth row | 1.8; 3.0 | 54; 92 | 72; 89 |
| last row | 2.7; 207 | 29; 4,294 | 28; 177 |

## Findings

- **A put's p99 is 4 to 7 times the write probe's** in the first four rows, and was 11 times in the run with 565 ms. A put makes 3 sequential syncs, waits for the slowest of
  3 nodes in each, and may first wait for a sync in progress. The slowest percent of the photos also have over 2.5 MB. The limit therefore needs a disk whose own p99 is below about 15 ms. That
  run's was 51 ms, so it could not have met it.
- **Background work adds 13 ms** to the p99 of puts and 1 ms to that of gets, and slows the probe by a similar factor. With a deletion grace of 1 s, it also punches holes in the active
  segment, which locks that file against the writer. The default of 10 minutes makes that rare. Its share was not measured.
- **The saturated mix's gets wait for the device.** Their read took 6.9 ms at the median and 18 in the tail, and the probe 5.8 and 17. The p99 of over 60 ms was not reproduced, and 39445c7 was not run again.
- **The last row is an overload, by mistake.** Its rate was 70% of disk A's, but it ran on disk B, for which it is 115%. 23,348 requests failed, and their errors were not recorded. Repair and
  compaction yielded, to 11,963 copies and 89 MB.

No code was changed for the tail. The runs that met the limits wrote only 15% of what their disk can.

## A wrong calibration

`tools/measure-sustained-load` first wrote with 4 direct writers for 24 s. It then ran the mix for 120 s with 9% deletes, at the rate whose replicas are 70% of the last 8 s. **All three
runs were overloads, and missed both limits.** No answer was wrong.

| MB/s written in the calibration | offered; served per second | failed | p99 of puts; gets, ms | p50; p99 of the write probe | p50; p99 of the read probe | cores withheld by the host |
|---|---|---|---|---|---|---|
| 2,441; 2,303; 1,923 | 9,347; 7,840 | 150,421 | 16,056; 627 | 28; 196 | 13; 93 | 29% |
| 1,691; 1,763; 1,742 | 8,468; 7,377 | 112,143 | 7,438; 67 | 34; 184 | 15; 95 | 18% |
| 1,695; 1,649; 1,644 | 7,991; 7,007 | 108,687 | 8,651; 64 | 38; 185 | 20; 95 | 22% |

- **The method was wrong.** The gets ask for 2.2 times the bytes that the puts write, and the calibration had no reads. Closed loops of the mix without the volumes' caches reached only 4,700 to 7,400
  requests per second on that machine. The calibration also overwrote the same 256 MB, which a host's cache can absorb. The tool now writes new files, beside readers in the mix's ratio.
- The plain probes alone exceeded both limits, so these runs say nothing about the store's share.
- Nearly all failures were `SlowDown` for puts and deletes. 70 puts got `ServiceUnavailable` in the second run, and a few timed out in the first. Gets failed only there, 892 times.
- Admitted puts took up to 29 s, for [the reason below](#why-an-overload-gave-puts-of-29-s). The counts of the background work were not recorded.

## At 70% of the sustained rate

    CALIBRATION_SECONDS=45 LOAD_SECONDS=120 tools/measure-sustained-load

8479172f ran on an idle machine with 32 cores, without the volumes' caches. One calibration served all runs: 560, 502 and 384 MB/s of writes in its three parts, beside 2.25 times
as many bytes of reads. So 70% are 1,866 requests per second. No answer was wrong. Latencies are in ms.

| load | failed | p50; p99 of puts | p50; p99 of gets | p50; p99 of the write probe | the read probe | repair copies; compacted MB; scrubbed replicas | cores withheld |
|---|---|---|---|---|---|---|---|
| 70% for 120 s | 0 | 21; **1,024** | 4; **74** | 2; 69 | 1; 37 | 30,319; 616; 14,198 | 4% |
| the same | 183 (`SlowDown`) | 18; **4,358** | 3; **1,130** | 2; 176 | 1; 119 | 36,648; 804; 6,183 | 0% |
| the same | 0 | 24; **2,040** | 4; **105** | 3; 140 | 1; 67 | 38,003; 634; 11,908 | 3% |
| 35% for 70 s | 0 | 13; 75 | 3; 14 | 2; 11 | 1; 7 | 36,427; 373; 8,244 | 1% |
| fio at 70% for 110 s, without the store | | 1; **246** | 0; **46** | 1; 105 | 1; 56 | | not recorded |

fio had Poisson arrivals of direct requests of 400 KiB, at the mix's rates: 266 MB/s of synced writes to 6 files, and 589 MB/s of random reads. Its row has the latency of single requests, from
their submission. Most repair copies are the small objects that fragment the segments.

- **The disk misses both limits by itself.** One plain synced write has a p99 of 246 ms at that load, and a put needs three syncs in sequence. The probes' p99 is the same with fio as with the store.
- **The disk's rate is not steady.** In the quiet half of the periods of 10 s, the median second had a p99 of 28 to 50 ms for puts and 8 to 13 ms for gets. In between, the probes took up to 0.6 s, and a
  backlog built up for seconds. The host probably throttles the writes whenever its cache is full; that cannot be seen from the guest.
- **The store's p99 is 4 to 18 times fio's for puts.** The slow puts have ordinary sizes, and spend 65 to 78% of their time in the stage, which includes a volume's write queue. fio's figure omits the
  wait for its 16 slots per file, so it is a lower bound of the disk's share. How much of the rest is the store's is not known.
- **The store adds little traffic.** The device wrote 40 to 41 GB and read 64 to 65 GB per run. The mix accounts for 32 and 71 GB, the initial keys for 3 GB of writes, and the probe for up to 2. It also discarded
  17 to 19 GB, which fio did not. A run without discards was not made.

No code was changed. No store that syncs can hold these limits on this disk at 70%, and a disk with a steady rate was not available.

An earlier series on another machine lost the store's latencies to a mistake in a script. Its calibration gave 650, 291 and 418 MB/s. The p99 of the write and read probes was 48 and 25, 50 and 30, and 80 and 40 ms at 70%,
12 and 7 ms at 35%, and 198 and 101 ms at 150%, where 11,153 requests failed in 40 s. A closed loop of 256 requests slowed down after 12 s there: its put p99 rose from 270 to 700 ms, and the write probe's was 129 ms.

## Why an overload gave puts of 29 s

**Guess:** only puts of over 4 MiB, which may wait 40 s for the link. That was wrong: smaller ones wait as long.

A gateway stages at most 128 MiB at a time. Further writes [start in the order of their deadlines](bugs/put-deadline-in-the-window.md), and a deadline grows with the size, by the transfer time at 64 KiB/s.
A third of it counts, which is 5 s per MB. While the queue never empties, a photo of 4 MiB therefore lets newer small ones pass for 21 s, however short that queue is. The limiter counts requests,
so it sees a normal mean latency.

The reproduction had one gateway on 4 busy cores, and a loop device whose writes a cgroup limited to 200 MB/s. The mix offered 150% of that for 18 s, with 9% deletes. The variant gives all puts of
one chunk the same timeout in `newWindowEntry`'s order. The two alternated.

| order | p50 of puts, s | p99 | slowest | mean wait before the stage, up to 0.25 MB | 3 to 4.2 MB | refused writes |
|---|---|---|---|---|---|---|
| by deadline (kept) | 2.5; 2.4; 2.5 | 13.2; 12.1; 11.9 | 23; 20; 20 | 0.17; 0.17; 0.23 | 12.0; 10.2; 9.3 | 1,265; 1,333; 1,877 |
| by arrival | 2.8; 4.4; 2.5 | 6.2; 7.0; 4.7 | 7.1; 7.4; 5.0 | 1.1; 2.0; 0.6 | 1.7; 2.5; 1.1 | 2,496; 2,620; 2,165 |

Arrival order halves the p99, but refuses 1.9 times as many writes, and fails `TestPhotoPassesQueuedLargePutsOnASlowLink`: large puts then make photos expire on a slow link. So the order stays. Not built: scaling
the advantage of small puts by the window's measured rate, which would keep it on slow links and shorten it on fast ones.

Refusals were quick in both orders. About 20 or fewer of a run's refused puts took 1 s or more, and the slowest 2 s.
