# Scale

`test/scale` runs real processes at full counts and verifies every answer. It needs Linux. The figures are from AMD EPYC
virtual machines, with all nodes and the load generator sharing one ext4 virtual disk: **32 cores** and 125 GiB unless a
section says **8 cores** and 32 GiB. [separate-machines.md](separate-machines.md) has those of separate machines.

```sh
scale() { CGO_ENABLED=0 go test -tags scale -v -timeout 1h ./test/scale -run "$@"; }
scale CoordinatorCost -coordinator-cores 8 -phase 8s -lookup-rate 120000    # for a603ce5: -zalstore FILE -first-release
scale FullCell -phase 4s -repeated-million-keys 1900 -coordinator-cores 8 -metadata-cache-size 16GiB
scale WholeScans -phase 4s -distinct-million-keys 10 -coordinator-cores 8 -metadata-cache-size 16GiB
scale StoreAlone -phase 5s -repeated-million-keys 3000
scale Scans -cgroup DIR -phase 8s -elections 1
scale 'Volumes|Placement' -idle 30m -concurrency 64
scale Metadata -cgroup DIR -phase 10s -million-keys 60                      # 28 GB of disk
```

`DIR` is a memory cgroup in which you may create children. `-results DIRECTORY` writes the CSV files of [data](data), and
`tools/plot-scale` draws them.

The tests of the metadata share their data:

- **Keys** have 51 bytes with 32 random hexadecimal digits, and objects a content type, an MD5 and a CRC32.
- **Volumes** are 300 stubs that register, send heartbeats, receive decisions and act as witnesses, but store no payload.
- **Load** is 25,000 `Begin` and `Commit` pairs a second on new random keys, with idempotency tokens, and verified lookups.
  Latency counts from the scheduled start.
- **A store of repeated tables** has the depth, filters and indexes of a real one. The tables of a level are hard links to
  one file, so the page cache holds its rows, and **no lookup waits for a disk**.

## A cell of 1.9 billion keys

`TestFullCell` at commit ccf17326 ran 3 coordinators of 8 cores with repeated tables of encrypted rows, at 6,250 puts and 45,000 uniform lookups per second. A second cell owns half of the slots, whose rows
the first has too. A cancelled import makes it drop them, through the code that drops a released copy. Two builds alternated, which differ only in the drop's batch: the first three values of a field have 64, and the others 256.

| phase | thousand per second | put p99, ms | lookup p99, ms |
|---|---|---|---|
| closed loop of 2,048 puts | 42.6, 44.0, 42.9; 40.4, 46.5, 37.4 | 78, 77, 76; 78, 65, 112 | |
| closed loop of 2,048 lookups | 158, 170, 182; 163, 194, 161 | 66, 63, 57; 68, 60, 64 | 36, 29, 28; 31, 29, 29 |
| no background work | | 61, 37, 39; 47, 36, 46 | 24, 10, 11; 20, 9, 18 |
| the first 4 s of an export's sum | | 72, 50, 41; 55, 42, 79 | 31, 19, 16; 23, 17, 45 |
| the first 4 s of an audit | 1,265, 1,323, 1,240; 1,117, 1,188, 995 rows | 60, 80, 72; 67, 80, 65 | 22, 39, 38; 40, 41, 23 |
| no background work again | | 73, 59, 40; 67, 58, 57 | 34, 26, 14; 38, 30, 22 |
| the first 8 s of a drop | 6.9, 8.0, 7.7; **11.2, 11.6, 11.6** rows | 51, 37, 39; 50, 48, 43 | 24, 18, 23; 20, 21, 20 |

**A drop does not raise the p99** beyond its range without one. Its pacer allows 16,000 rows per second, but each batch waits for its commit, so batches of 64 reached under half of that.
Batches of 256 gain 1.5 times and were kept, except for uploads, whose removals can be large. Dropping the 2.8 billion keys of a growth to 16 cells would take 67 hours, against the design's 49.
A slower log lowers the rate further, and stripes and uploads were not measured.

`TestWholeScans` at commit 0d08f3a8 ran the same load on 10 million distinct keys of 133 bytes on a tmpfs, and 11.8 million in the rebuild:

| phase | seconds | put p99, ms | lookup p99, ms |
|---|---|---|---|
| no background work, just after the start | 4 | 65, 75, 70 | 33, 47, 37 |
| an export's sum | 9.9, 9.4, 9.3 | 57, 62, 45 | 24, 26, 15 |
| backup | 46.0, 44.6, 42.5 | 63, 57, 53 | 31, 28, 25 |
| rebuild of a follower, until it is ready | 30.8, 27.7, 17.7 | 58, 57, 40 | 26, 28, 12 |

- **The lookups' p99 is high without a known cause.** The first guess was the shared disk, or the store's size, but it is as high on a small store in memory. It includes the delays of the generator, one process with 4,096 goroutines and the stubs.
- **A backup's verification built a dump's description of every row,** which was 7.2 of its 17.4 s in a profile. It now only decodes the object rows. Single runs on a busy machine went from 172,000 to 260,000 rows per second. It still uses one core.
- **An export's sum reads one snapshot,** for an extrapolated 30 minutes. It keeps the tables that compaction replaces meanwhile, starts again after an election, and continues after the move's cancellation. This was left as it is, because the copy takes longer.
- **A rebuilt follower once answered that a key did not exist.** That was the test's fault. Its rows are ingested past the log, and the log was still whole, so the follower replayed it and restored no checkpoint. The test now fills the log first, and requires a restored checkpoint.
- **The first drops ran beside the audit,** which continues when its volume's heartbeats stop. The stub now refuses its calls too. Only exploratory runs were affected.

The sections below are of earlier builds, whose ingested rows had no encryption header.

## CPU time of a coordinator

Three coordinators of 8 cores, 60 million keys in repeated tables and uniform lookups. Medians and ranges of three
alternating runs:

| µs | first release | current | ratio | target |
|---|---|---|---|---|
| leader, per put | 95 (87 to 107) | 53 (52 to 57) | 0.55 | 0.5, **missed** |
| follower, per commit | 65 (60 to 74) | 33 (33 to 36) | 0.51 | 0.5, **missed** |
| follower, per uncached lookup | 58 (57 to 65) | 23 (23 to 26) | 0.41 | 0.5 |

The phases are too short for the compaction of the lower levels, which adds to the first two rows.

## 3 billion keys

The store alone, in repeated tables, with the default cache of a machine with 128 GiB. Medians and ranges of three runs,
before compaction catches up:

| | 30 million keys | 3 billion | ratio | target |
|---|---|---|---|---|
| thousand puts/s | 128 (127 to 140) | 125 (119 to 128) | 98% | 65% |
| million uncached lookups/s | 2.23 (2.18 to 2.24) | 1.46 (1.32 to 1.47) | 65% | 60% |
| median garbage collection during puts, ms | 31 (30 to 34) | 34 (34 to 35) | | 40 |
| filters and indexes in memory | | 5.3 GiB | | |

Deleting 100 videos of 2 GB at once holds up other writes for at most 45 to 79 ms, in three runs on the store alone
(`go test ./internal/metadata -run - -bench DeleteVideos`).

These figures are **computed, not measured**:

| quantity | estimate | basis |
|---|---|---|
| store | 300 GB; 390 GB once all objects are encrypted | 100 bytes per key, and 29 for the encryption header |
| restart | about 5 s plus the reading of 4.7 GB of log, then slower reads until the filters are loaded | the log keeps 1/64 of the store's size |
| audit or repair scan at the peak | 26 to 29 minutes | the audit below |
| rebuild of a coordinator | 37 minutes, plus minutes of verification and the replay of about 15 GB of log at the peak | the transfer limit of 128 MiB/s |

## Audit and repair under load

Three coordinators with 2.5 GiB each, 60 million keys in repeated tables, and 10,000 lookups/s beside the commits. The repair
follows the loss of 20 volumes, without a limit on their byte rate.

| measurement | result | target |
|---|---|---|
| audit of one volume, three runs | 31 to 35 s | |
| commit and lookup p99 meanwhile | 26 to 30 and 9 to 10 ms | 50 and 15 ms |
| first copy of the repair | after 0.3 to 0.8 s | 2 s |
| copies/s, one run | 17,100 | 40,000, **missed** |
| commit and lookup p99 meanwhile | 49 and 15 ms | 50 and 15 ms |
| copies/s in the 20 s after an election | 15,200, or 89% | 80% |

`Apply` is serial, and a copy costs it two commands and a rewritten row. Faster repair would delay commits.

## Aged volumes

On a sparse ext4 image of 16 TB that has been written through once, the p99 of a stage at 100 MB/s was 62 and 75 ms, against
22 to 28 ms on an empty one (`BenchmarkStageLatency` in `internal/chunkstore`, on a busy machine). That is about 3 times, and
**misses** the target of 2.

## 300 volumes

`zalstore dev` with 300 volumes in 15 failure domains, 5 coordinators and a gateway, on the 8-core machine. One run each:

| measurement | result | target |
|---|---|---|
| start until all volumes are writable | 2.7 to 4.8 s in five starts | 30 s |
| idle CPU over 30 minutes, on the 32-core machine beside other work | 0.59 to 1.09 cores per 30 s | 2 |
| idle memory in that run, after 2, 10, 20 and 30 minutes | 9.12, 9.58, 9.63 and 9.66 GiB summed RSS; 3.03 GiB PSS at the end | 12 GiB |
| 118 flaps without load | no Raft entry | none |
| 414 flaps under 5,000 S3 requests/s of 4 KB for 60 s | no failed request, wrong answer, repair copy or change of a volume's logged state; p99 160 ms for gets and 283 ms for puts | none |
| the same with 512 puts in flight instead of 64 | -3.6% to +3.4% and -4.2% to +3.7% in two runs on the 32-core machine | 5% |
| a failure domain of 20 volumes is killed | all 700,000 keys read back correctly | all |

A flap pauses a volume for 2.5 to 4.5 s and resumes it for 0.5 to 2.5 s, and 30 volumes flap continuously. A put that is
already staging on a paused volume is aborted and begun again, which logs two more commands. Clients also avoid a volume
for as long as its votes stay slow.

## Metadata larger than memory

These single runs are from **the first release**, and have not been repeated. They are the only ones in which lookups read
a disk. Each coordinator has a cache of 1 GiB, and a cgroup limit of 2.5 GiB, page cache included.

- **Size:** the first million keys are committed. Each larger size is reached by ingesting sorted tables of distinct rows.
- **Lookups** are 10,000 a second: half uniform, 40% Zipf and 10% of the newest key. The highest rate is a closed loop of
  2,048 commits without lookups. Each phase lasts 10 s with 3 coordinators and 15 s with one.
- **Restart** runs from starting all coordinators, after SIGKILL and with an empty page cache, until all serve reads.
- **Scan** is the audit of one volume under that load. It reads every row, as repair does, and its replica count is verified.

![Rates, latency, size, memory, restart and scan time by key count](scale-growth.png)

| coordinators, cores | million keys | store, GiB | highest commits/s | commit / lookup p99, ms | bytes per key | peak RSS, GiB | restart, s | scan, s | commit / lookup p99 in the scan, ms |
|---|---|---|---|---|---|---|---|---|---|
| 3, 32 | 1 | 0.3 | 74,200 | 19 / 6 | 133 | 1.0 | 3.2 | 0.6 | 19 / 7 |
| 3, 32 | 60 | 5.8 | 67,600 | 40 / 16 | 102 | 2.0 | 3.7 | 14.5 | 856 / 97 |
| 1, 32 | 200 | 18.8 | 57,700 | 35 / 25 | 100 | 1.9 | 4.2 | 40.9 | 1,139 / 131 |
| 1, 8 | 60 | 6.0 | 42,500 | 393 / 158 | 103 | 1.9 | 3.8 | 46.6 | 14,746 / 261 |

With 200 million keys, a further minute at that load had a p99 of 27 ms for commits and 19 ms for lookups.

The rows with one coordinator are from commit 1b2d5b5, whose scans did not yield to requests. Whether today's scans
still delay commits on such a store has not been measured.

### Ten minutes at 25,000 commits/s

Three coordinators on the 32-core machine grew from 62 to 77 million keys. After 2 minutes a follower restarted on an empty disk.

![Commit rate, latency, log size and memory during the rebuild](scale-sustained.png)

| measurement | result |
|---|---|
| commits/s | 25,000 on average; 24,600 in the worst 5 s |
| write stalls, elections | none |
| Raft log | at most 528 MiB |
| rebuild from a 6 GiB checkpoint | ready after about 95 s; it then answered 100,000 lookups correctly |
| commit p99 | 55 ms in the median 5 s interval; 90 ms over the whole run |
| lookup p99 | 20 ms in the median 5 s interval; 29 ms over the whole run |
| leader | 4.1 cores; it read 53 MiB/s and wrote 57 MiB/s |
