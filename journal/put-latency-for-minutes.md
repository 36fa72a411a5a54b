# How much of a put's tail is the disk's

**Problem.** Five minutes of photos at 2,200 operations per second, with deletes, compaction and repair, had a put p99 of 565 ms. The limits are 100 ms for puts and
25 ms for gets, at 70% of the disk's rate. It was unknown whether the store or the disk was late.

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

No code was changed for the tail. **The goal is not shown:** the runs that met the limits wrote 15% of what their disk can, and none ran at 70% of a sustained limit.

## At 70% of the measured write rate

`tools/measure-sustained-load` first wrote with 4 direct writers for 24 s. It then ran the mix for 120 s with 9% deletes, at the rate whose replicas are 70% of the last 8 s. **All three
runs were overloads, and missed both limits.** No answer was wrong.

| MB/s written in the calibration | offered; served per second | failed | p99 of puts; gets, ms | p50; p99 of the write probe | p50; p99 of the read probe | cores withheld by the host |
|---|---|---|---|---|---|---|
| 2,441; 2,303; 1,923 | 9,347; 7,840 | 150,421 | 16,056; 627 | 28; 196 | 13; 93 | 29% |
| 1,691; 1,763; 1,742 | 8,468; 7,377 | 112,143 | 7,438; 67 | 34; 184 | 15; 95 | 18% |
| 1,695; 1,649; 1,644 | 7,991; 7,007 | 108,687 | 8,651; 64 | 38; 185 | 20; 95 | 22% |

- **The method was wrong.** The gets ask for 2.2 times the bytes that the puts write, and the calibration had no reads. Closed loops of the mix without the volumes' caches reached only 4,700 to 7,400
  requests per second on that machine. The tool now calibrates with readers and writers in the mix's ratio, and has not run on an idle machine since.
- The plain probes alone exceeded both limits, so these runs say nothing about the store's share.
- Nearly all failures were `SlowDown` for puts and deletes. 70 puts got `ServiceUnavailable` in the second run, and a few timed out in the first. Gets failed only there, 892 times.
- Admitted puts took up to 29 s. The cause of that queue was not examined, and the counts of the background work were not recorded.

The goal is still **not shown.**
