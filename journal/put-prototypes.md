# Prototypes for cheaper puts

**Everything here is a prototype that was measured against 33daf671.** The prototypes handled no errors, and their code is not in the repository.

## Problem and method

Each write waits for volumes to sync a mark (R20). That had made puts of 4 KB 30% slower, and raised the leader's CPU use from 1.4 to
6.6 cores ([runs](runs/cost-of-the-fixes.md#the-second-sync)). The aim was to find what a put costs, its floor, and the gain of each idea.

All nodes and generators shared 12 cores of a Zen 5 virtual machine, whose load average was 50 to 400. Variants alternated, with three runs of
2 to 4 s each. A cell lists the runs or their range.

- Ratios of CPU time are meaningful. Most p99 values are noise.
- A timer wake-up cost 120 to 160 µs there, which inflates every figure at a low rate.
- CPU time omits the kernel's worker threads. The runs were too short for compaction or the disk's write limit to reach a steady state.
- The caches were small (32 MiB per gateway, 16 MiB per volume). A first series with the default write caches was discarded, because filling
  them made the volumes' system time vary by 2.7 times.
- One early run had 887 failed requests while the load average jumped to 200. Its errors were not recorded.

## What a put costs

The cluster had 3 coordinators and 6 volumes on a disk. At 500 puts/s, each volume gets the 250 replicas/s of the production peak. The
coordinators' cost at that rate is not representative, because nearly every put has a log entry of its own.

| µs per put | 4 KB, closed loop | 400 KB, closed loop | 4 KB, 500/s | 400 KB, 500/s |
|---|---|---|---|---|
| gateway | 237–264 | 1,813–1,974 | 1,133–1,311 | 2,353–2,515 |
| leader | 109–118 | 403–423 | 1,420–1,613 | 1,330–1,536 |
| 2 followers | 113–128 | 439–456 | 1,650–1,873 | 1,572–1,852 |
| 3 volumes | 336–363 | 1,928–2,162 | 4,108–4,726 | 4,912–5,352 |
| total | 794–872 | 4,582–5,014 | 8,389–9,522 | 10,218–11,256 |
| puts/s | 8,028–9,745 | 1,326–1,470 | | |
| volumes' bytes written per payload byte | 3.5 | 3.05 | 6.8–7.1 | 3.05–3.1 |
| leader's bytes written | 450 | 820 | 3,700 | 3,300 |

Counts per put, from one run each under `perf stat`:

| | 4 KB, closed loop | 400 KB, closed loop | 4 KB, 500/s | 400 KB, 500/s |
|---|---|---|---|---|
| system calls: gateway / leader / followers / volumes | 11 / 3 / 3 / 13 | 36 / 13 / 13 / 55 | 53 / 58 / 57 / 173 | 61 / 50 / 50 / 170 |
| volumes' context switches | 8 | 31 | 105 | 106 |
| volumes' data syncs | 0.37 | 0.81 | 2.8 | 2.7 |
| **volumes' mark syncs** | 0.27 | 0.81 | **4.9** | **4.1** |
| syncs per coordinator | 0.05 | 0.15 | 0.87 | 0.73 |

A mark was written to a new file, which was synced and renamed, and then the directory was synced. A put thus had 4 sequential syncs (replica,
Raft log, mark, directory) and 5 sequential round trips. For a photo at 500/s, the median commit took 8.6 to 12.5 ms, and 2.8 to 3.3 ms without the
mark. Staging took 3.6 to 5.3 ms, encryption and `Begin` 0.5 ms, and receiving with MD5 0.39 ms.

In the closed loop of photos, a gateway spent 31% on MD5, 14% on three GMACs, 10% on splice and 8% on encryption. A volume spent 19% in the runtime's
monitor thread, 15% on first touches of memory, 12% on marks, 12% in the batch writer and 11% on GMAC.

### The limit of one Raft group

**Wrong assumption:** the earlier figure of 55 µs per put on the leader came from a single client connection, whose calls share socket writes. With
30 clients of 833 puts/s each, the leader needed 137 to 141 µs even without marks. Production lies between the two, because a gateway's gets share its
connection. These runs had 300 stub volumes:

| closed loop, 60 million keys, 4,096 in flight | 33daf671, thousand puts/s | fixed mark set | limit |
|---|---|---|---|
| 3 coordinators, 1 client | 32.9; 37.5; 35.7 | 43.0; 42.8; 45.2 | 8 cores busy; probably the one connection's goroutine |
| 3 coordinators, 8 clients | **47.2; 43.4; 43.6** | **59.4; 54.3; 56.9** | 10 to 11 of the 12 shared cores are busy |
| 1 coordinator, 8 clients | 53.3; 53.8; 51.3 | 74.2; 83.6; 88.2 | serial stages, with the mark set |

The serial stages in the last cell put the ceiling of one group at about 100,000 puts/s (an estimate), or 4 times the peak:

| stage | µs per put | busy at 88,000/s |
|---|---|---|
| the transaction manager's mutex (combiner and `endTransactions`) | 9.5–11.2 | 84% |
| first apply stage (execute) | 8.2–10.0 | 72% |
| second apply stage (Pebble's batch 3.8–4.6, and callbacks) | 4.5–5.5 | 40% |
| Raft loop | 3.7–4.4 | 32% |

## Roofline

| operation on 400 KB | µs of CPU |
|---|---|
| MD5 | 548–562 |
| MD5, own AVX-512 kernel with 16 full lanes (a pass takes 1,120, so 2 lanes break even) | 70–72 |
| MD5, `md5-simd` with 1 and with 16 callers on 2 cores | 998–1,043; 454–567 |
| AES-256-GCM: Go; own VAES kernel | 145–149; 32–38 |
| GMAC: Go; own VPCLMULQDQ kernel | 66–84; 19–21 |
| CRC32C; copy in memory | 17; 7 |
| loopback TCP, both ends: 400 KB; an exchange of 100 B or 4 KB | 80; 17 |
| write and sync every 2 ms, including 120–160 for the timer: buffered | 692–760 |
| the same, direct; direct with `RWF_DSYNC`; and with the processor released first | 529–587; 493–520; 285–450 |
| one mark: by rename; in place | 792–1,147 (1.4–1.7 ms); 465–554 (0.4–0.5 ms) |
| Pebble, per put in the leader's profile: batch; flush and compaction | 3.8–4.6; 3.9–4.5 |

These floors are computed from those figures, with 40 µs per end of a 400 KB transfer and 65 µs per batched write and sync:

| µs per put | gateway | 3 volumes | 3 coordinators at 25,000/s or more | total |
|---|---|---|---|---|
| 400 KB, Go's GCM | 1,070 | 570 | 120 | 1,760 |
| 400 KB, vector GCM | 820 | 420 | 120 | 1,360 |
| 400 KB, vector GCM, no MD5 | 290 | 420 | 120 | 830 |
| 4 KB | 65 | 85 | 120 | 270 |

The closed loop took 2.7 times its floor for photos, and 3 times for 4 KB. Wake-ups and small batches are most of the difference.

## Prototype 1: marks on a set of other volumes (rejected)

The leader sent one mark per applied batch to 6 rotating volumes, and waited for 4. They were healthy, at most 2 per failure domain, and not
witnesses, because marks matter only when most witnesses are reverted too. Batches of under 4 writes, and clusters without 6 such volumes, used
the existing protocol.

| 25,000 puts/s, 300 stubs | leader µs per put | p50, ms | `SyncMark` per put |
|---|---|---|---|
| `TestCoordinatorCost`: 33daf671 | 168; 172; 168 | | |
| prototype 1 | **80; 78; 77** | | |
| 30 clients: 33daf671 | 182; 186; 178 | 32; 20; 31 | 1.5–1.9 |
| prototype 1 | **141; 142; 141** | 12; 12; 12 | 0.05 |
| 30 clients, another series: 33daf671 | 181; 194; 190 | 23; 20; 23 | 1.7–1.9 |
| the same calls without goroutines, and a cached HMAC | 166; 180; 173 | 28; 17; 19 | 1.3–1.7 |
| mark in `Stage` | 135; 131; 137 | 21; 21; 22 | 0 |
| fixed mark set | 137; 140; 136 | 13; 13; 13 | 0.04 |
| no mark sync | 137; 138; 141 | 11; 10; 11 | 0 |

| 30 real volumes, 4 KB, closed loop, disk | puts/s | total µs | volumes' µs |
|---|---|---|---|
| 33daf671 | 3,505; 3,516; 3,454 | 2,405; 2,415; 2,522 | 1,679; 1,738; 1,877 |
| prototype 1 | 5,377; 5,006; 4,343 | 1,642; 1,808; 1,886 | 1,097; 1,251; 1,281 |
| prototype 2 | 5,172; 5,383; 5,490 | 1,702; 1,663; 1,618 | 1,093; 1,091; 1,046 |
| prototypes 1 to 4 | 6,228; 5,814; 4,968 | 1,379; 1,484; 1,524 | 851; 903; 923 |
| mark in `Stage` | 6,571; 6,765; 5,461 | 1,361; 1,240; 1,495 | 797; 725; 881 |

It changes the guarantee for the last 0.5 s of writes before a rollback of all coordinators and most witnesses. In the existing protocol, a put's
own volumes hold the evidence, so one that was not reverted keeps its replica whatever happens elsewhere. With the set, the replicas are kept only
if 2 of the 4 volumes that synced the mark keep it. If those are merely down, the old metadata is served until they return. In exchange, a delete gets
4 of 6 marks instead of 2 of 3.

The set also needs a gate: after a start of all coordinators, nothing may be erased while over 2 volumes are unchecked. The gate suspends the promise
to free failed puts within 5 minutes after a cold start with a rack down, and it misses a leader that is reverted with its memory.

A test reverted the cluster directly after 20 puts, with a fixed set at every rate. It ran once, and the table shows what became of the puts:

| fault of the 6 volumes | 33daf671 | no mark sync | set without the gate | set with the gate |
|---|---|---|---|---|
| none; 2 stopped for good; 2 reverted | kept | erased | kept | kept |
| all stopped for 2 minutes | kept | erased | **erased** | kept |
| all reverted | kept | erased | **erased** | **erased** |

**Rejected,** because the last row erases a put that the existing protocol keeps. A replacement must keep every such put: in these five cases under
concurrent load, and in a rollback to between `Prepare` and `Commit` with one silent volume. The existing rollback tests had too few volumes to reach
the new path, and no model covered it.

### Alternative: a mark in `Stage`

If `Begin` waits until `Prepare` has applied, `Stage` can carry a mark into the replica's own record. Puts then need no separate sync, and the evidence
stays on their volumes. This had the lowest cost with real volumes, but added 8 ms to the set's median latency. It was only a model of the cost, which
signed the marks and discarded them.

It misses a rollback to between `Prepare` and `Commit`. The leader's poll would commit such a put again, but would abort and erase it if one volume
is silent. It therefore needs a new rule for retention. Deletes would still need their sync.

## Prototype 2: write the mark in place

Two slots and one `fdatasync`, as in the witness register, leave the guarantee unchanged. Earlier releases would read that file as a lost mark, so it
needs a new cluster version. The kernel counted 8 KiB written per mark, so the slots should be further apart or use direct I/O.

| 6 volumes, disk | 33daf671 | prototype 2 | no mark sync |
|---|---|---|---|
| 4 KB, closed loop: puts/s | 9,008; 9,745; 8,028 | 10,865; 10,370; 10,937 | 12,800; 13,441; 11,830 |
| total µs | 863; 794; 872 | 701; 736; 706 | 577; 561; 610 |
| 4 KB, 500/s: volumes' µs | 4,108; 4,186; 4,726 | 3,332; 3,556; 3,358 | 1,922; 2,476; 1,934 |
| p50, ms | 15.7; 11.1; 12.8 | 7.5; 8.4; 7.4 | 4.6; 7.8; 4.7 |
| 400 KB, closed loop: total µs | 4,826; 5,014; 4,582 | 4,149; 4,062; 4,301 | |

## Prototype 3: gateways batch `Begin` and `Commit`

A client with 4 calls in progress paused for 4 ms after such a write. All rows had 30 clients and the mark set.

| | leader µs per put | p50, ms |
|---|---|---|
| without | 134; 140; 140 | 12 |
| prototype 3 | 90; 102; 103 | 17–18 |
| and `--max-cores 4` | 86; 82; 83 | 17–18 |
| prototypes 1 to 4 and `--max-cores 4`, in the series in which 33daf671 had 182; 186; 178 | 92; 87; 92 | 18–19 |

The pause also delays the read rounds of gets, so the product would need a separate connection. That delay was not measured.

## Prototype 4: vector GCM (rejected)

See [vector-gcm.md](vector-gcm.md).

## Prototype 5: one direct `RWF_DSYNC` write per batch

The goroutine also released its processor before the call.

| volumes' µs per put | without | with |
|---|---|---|
| 400 KB, 500/s | 4,958; 5,865; 6,569 | 4,803; 4,860; 5,896 |
| the same, both without the mark sync | 3,220; 3,169; 3,356 | 2,488; 2,483; 2,656 |
| 4 KB, 500/s | 4,108; 4,186; 4,726 | 4,518; 3,677; 4,045 |
| 4 KB, closed loop | 359; 336; 363 | 333; 350; 366 |

The gain is clear only for photos without marks. The prototype linked to runtime internals, and made small records bypass the page cache.

## Together

Prototype 1 is inactive with 6 volumes. These figures include the rejected vector GCM.

| | 33daf671 | new | ratio of medians |
|---|---|---|---|
| 400 KB, closed loop, prototypes 1 to 5: total µs | 4,579; 4,539; 4,138 | 3,803; 3,277; 3,177 | 0.72 |
| puts/s | 1,408; 1,426; 1,588 | 1,575; 1,987; 1,863 | 1.31 |
| the same, prototypes 1 to 4: total µs | 4,826; 5,014; 4,582 | 3,412; 3,545; 3,700 | 0.73 |
| 4 KB, closed loop, 6 volumes, prototypes 1 to 4: total µs | 839; 786; 861 | 771; 720; 709 | 0.86 |
| 400 KB, 500/s, prototypes 4 and 5 and no mark sync, as a model of 300 volumes: volumes' µs | 5,315; 5,752; 5,485 | 2,255; 1,989; 2,368 | 0.41 |

## Ideas without a worthwhile gain

| idea | evidence |
|---|---|
| Remove the round trip of `Begin` | With encryption, it takes 0.3 to 0.6 ms of a put's 11 to 22. Applying `Prepare` takes 1.1 µs. Not built. |
| Batch `Publish` or `Resolve` further | `Publish` is 0.03 calls per put and 0.1% of the leader's time. Only overdue replicas are resolved. |
| Overlap MD5 or encryption with receiving | Receiving takes 0.4 ms, and 0.1 ms without MD5. Not built. |
| Multi-buffer MD5 | A simulation at 833 puts/s per gateway gave 445 µs if puts wait 5 ms, and 350 µs for 10 ms, against 550. |
| An ETag that is not an MD5 | The gateway fell from 2,598–2,760 to 2,031–2,268 µs at 500/s, but it changes the S3 contract. |
| Recycled segments | No gain in CPU time over a direct `RWF_DSYNC` write on ext4. |
| Send the mark beside the Raft append, for 2 sequential syncs | The mark would name an entry that an ordinary election can discard. By reasoning only. |

An earlier put p99 of 565 ms under deletes and repair was not reproduced. With 264 photo puts/s and 176 deletes/s for 16 s, without repair, it was
52, 46 and 39 ms. The earlier run wrote 317 MB/s plus compaction and repair to a disk that sustains 450 MB/s, so saturation is the likely cause.
