# Where the main job's time goes

**Problem.** The figures of the cluster of 55 machines precede the mark syncs of cluster version 2, and no run had divided a
request's time or a machine's time into parts. Speed work needs both first. `tools/report-time` prints them, and
[the tools' page](../tools/machines/README.md#where-the-time-goes) has the method.

**The limits** are computed, from the floors of [puts](put-prototypes.md) and [gets](get-prototypes.md). Those are 270 µs of CPU time
for a small put (40 of them in the leader), 80 µs for an operation of the small mix, 1,760 µs for the put of a photo and 540 µs for an
operation of the photos' mix. They come from a faster processor, so the true limits are somewhat higher.

## One machine

32 cores and one disk, on an otherwise idle virtual machine, ran 3 coordinators, 3 gateways and 3 generators, with origin reads. 33daf671 alternated
three times with 342a4e86, which has the fixes and the restructuring but no speed work. No request failed, and no answer was wrong.

    VOLUMES_PER_HOST=10 tools/measure-time 4KB 3000 12000 60000 4000
    tools/measure-time 400KB 400 1000 10000 600

| phase, 288 requests in flight | 33daf671, s | 342a4e86, s | limit, s | what sets the limit |
|---|---|---|---|---|
| 36,000 puts of 4 KB, 30 volumes | 8.5; 6.0; 5.8 | 7.4; 5.9; 5.9 | 0.3 | the floor on 32 cores |
| 180,000 requests of that mix | 8.8; 7.1; 6.4 | 9.9; 6.6; 6.6 | 0.45 | the same |
| 3,000 puts of photos, 6 volumes | 1.3; 1.5; 1.3 | 1.4; 1.3; 1.4 | 1.25 | 3.6 GB at 2.9 GB/s, the disk's highest rate in any run |
| 30,000 requests of that mix | 3.7; 2.0; 4.0 | 3.7; 3.5; 3.2 | 1.5 | 4.3 GB at that rate, which the disk holds for only a few seconds |

All three generators finished within 0.1 s of each other. In the first pair of runs, the host withheld up to 22% of the cores. The
restructuring has no visible cost. The rest of this section is the third run of 33daf671.

| ms in the gateway | admission and receive | begin | stage | commit | lookup | read |
|---|---|---|---|---|---|---|
| put of 4 KB, typical; slowest 1% | 0.1; 0.1 | 2.6; 2.8 | 11; 18 | **31; 47** | | |
| get of 4 KB in the mix | | | | | 2.9; 6.3 | 1.0; 4.5 |
| put of a photo in the mix | 0.8; 0.8 | 2.9; 3.1 | 33; **393** | 69; **446** | | |
| get of a photo in the mix | | | | | 3.0; 2.5 | 1.6; **73** |

| % of the machine's time | user | kernel and interrupts | idle with disk I/O | idle | cores of volumes; gateways; coordinators |
|---|---|---|---|---|---|
| puts of 4 KB | 18 | 29 | 38 | 15 | 8.8; 3.1; 2.3 |
| mix of 4 KB | 30 | 40 | 24 | 6 | 10.8; 6.1; 2.7 |
| mix of photos | 15 | 19 | 28 | 38 | 3.0; 5.4; 1.3 |

Small puts wait for syncs, and their volumes use 1,420 µs each, 17 times the floor. Photos wait for the disk, and so do their slowest gets.

**A wrong first series.** The script first wrote a plain random secret, which is the first release's format, and 33daf671 then
silently formed a cluster of version 0. That showed only when the newer program refused to serve. The three runs are a useful bound, though,
because version 0 has neither mark syncs nor encryption: 12,900 small puts per second instead of 6,000, a commit of 11 ms instead
of 31, and 650 µs in the volumes.

## The question for separate machines

One machine carries 13% of the peak rate, with a tenth of the volumes, and all of its nodes share one disk. That disk inflates every
sync, and 3 generators on the same cores finish together, so there is no tail to see. **At the full rate with 300 real volumes, do
the commit and its mark syncs still dominate a put, which role runs out of CPU time first, and which machines finish last?**

The smallest cluster that can answer it has 45 machines of 8 cores. Earlier, 20 volume machines were the busiest at this rate, 5
coordinators served its lookups, and a gateway machine of 4 cores fell behind at 10,260 requests per second. So 20 gateway machines of 8
cores should suffice. Objects have 1 KB, because the links carry at most a few hundred MB/s, and photos would need 4 GB/s per gateway.

## 45 machines, at the full rate

**One run** of f66bc04e, which has the same paths for puts and gets as 33daf671, with 400,000 initial keys and no gateway cache. This
is the brief's rate and its number of volumes, but neither its object size nor its 3 billion keys: all metadata was in memory. Round trips took
about 3 ms. The gateways logged every request. No answer was wrong.

| phase | half done, s | 90%, s | last, s | limit, s | get p50; p99, ms | put p50; p99, ms |
|---|---|---|---|---|---|---|
| upload: 712,500 puts, 7,600 in flight | 18.6 | 18.9 | 18.9 | 3.6 | | 178; 485 |
| serve: 6,150,000 requests of the mix, 16,000 in flight | 14.8 | 17.5 | **24.6** | 3.8 | 21; 49 | 146; 312 |
| peak: 205,000 requests per second for 30 s | 30.1 | 30.1 | 30.1 | 30 | 12; 30 | **98; 249** |
| a stateless echo at that rate, 10 s | 10.0 | 10.0 | 10.1 | 10 | 7; 136 | |

Latencies are those of the median generator. One of the 20 missed the upload's start. The limit of both closed loops is the leader's floor on
its 8 cores. Today's serial stages, at 10 µs per put, would need 7.1 and 7.5 s. At the peak, the least latency is 6 ms for a get (2 round
trips) and 14 ms for a put (4 round trips and 2 syncs). **The peak missed both p99 limits.** So did the echo, in its own noisy 10 s.

| ms in the gateway, typical; slowest 1% | admission | begin | stage | commit | lookup | read |
|---|---|---|---|---|---|---|
| upload | 0; 130 | 19; 48 | 26; 51 | **132; 361** | | |
| serve | 0; 29 for puts | 15; 19 | 29; 101 | **100; 205** | 11; 32 | 9; 36 |
| peak | 0; 0 | 11; 22 | 20; 87 | **70; 212** | 8; 40 | 6; 28 |

| % of a machine's time until 90% were done: upload; serve; peak | user | kernel and interrupts | idle with disk I/O | idle | withheld by the host |
|---|---|---|---|---|---|
| leader | 36; 41; 30 | 25; 27; 26 | 2; 1; 1 | 26; 29; 39 | 11; 1; 4 |
| follower | 15; 28; 17 | 12; 22; 21 | 2; 2; 1 | 53; 31; 46 | 18; 16; 14 |
| 15 volumes | 9; 16; 13 | 29; 45; 40 | 14; 11; 12 | 31; 16; 24 | 17; 12; 11 |
| gateway and generator | 8; 27; 20 | 14; 26; 24 | 0; 0; 0 | 68; 38; 43 | 10; 10; 13 |

The network's tunnel, a management agent and kernel workers took 0.6 to 1.9 cores of each machine, which these shares include. CPU profiles of 8 s at the peak
divide the nodes' own time:

| % | cores | sending and receiving | disk calls | scheduler | allocation and collection | other Go code |
|---|---|---|---|---|---|---|
| leader | 2.9 | 9 | 5 | 9 | 10 | 68 |
| a follower | 1.8 | 9 | 5 | 15 | 10 | 60 |
| a volume | 0.14 | 29 | 11 | 22 | 7 | 31 |
| a gateway | 2.2 | 22 | 1 | 7 | 7 | 63 |

**Why the last were last: slower machines.** In the serve phase, a generator's time correlates with the share that its host withheld (r = 0.95). The
last two lost 39% and 28%, and the first nothing. At the peak, the get p99 follows that share too (r = 0.80), and was 397 ms at worst. Generators are
bound to one gateway here. A load balancer that counts open requests would move that work.

**Hard cases.** In 45 s more at the peak, a follower was down from second 9 to 27, and the leader was killed at second 28.

- The median generator's p99 rose to 1.0 s for gets and 1.2 s for puts, and no request failed because of it. With one coordinator gone and one just back, the get p99
  then stayed at two to five times its earlier 30 ms in most seconds. 14 of 20 generators had not recovered when the run ended.
- One gateway lost 60 to 69% of its cores to the host in the first 10 s, and refused 16,665 requests with `SlowDown`.
- One follower lost 46% throughout the peak. Clients sent it 13,000 lookups per second instead of 57,000, as designed.

## What follows

1. **Puts mostly wait, so the coordination has to change.** The commit takes 70% of a put at every load, although the Raft log syncs in 1.3 ms and a
   round of the voters takes 5. That leaves about 60 ms for queues and the mark syncs. This run did not separate those two, but on one machine the commit
   fell by two thirds without the syncs.
2. **Volume machines are the busiest,** mostly in the kernel. Each replica of 1 KB costs 16 KB of writes and 1.5 write requests, and a
   volume commits 140 batches per second for 250 replicas. They need less to do per put.
3. **The leader is next,** at 113 µs per put at the peak. It still idled for a quarter of the upload, which reached 38,000 puts per second.
4. **Gets take twice their least latency** at the median. Their tail follows the hosts, and their cost is the gateway's Go code: 200 µs per request.
5. **An election stops gets,** and the cluster recovers slowly at the peak.

## After the first speed work

92c0abb6 has [cheaper marks](second-sync.md), [batched commits](batched-commits.md) and [fewer hand-offs](runs/hand-offs.md); each of those
pages has its own gain. It alternated three times with 33daf671 on an idle machine, with 6 volumes and the generator of 92c0abb6. The runs on
45 machines were not repeated.

    DURATION=5s tools/measure-workloads zalstore memory small mix-small puts-small mix puts

| workload | 33daf671, operations/s | 92c0abb6 | 33daf671, µs | 92c0abb6 | gain in µs | floor, µs |
|---|---|---|---|---|---|---|
| gets of photos | 24,980; 23,325; 25,489 | 25,232; 24,648; 25,184 | 799; 825; 790 | 715; 732; 716 | 1.12 | 370 |
| gets of 4 KB | 105,651; 107,911; 110,953 | 68,350; 124,077; 118,334 | 202; 194; 195 | 198; 152; 159 | 1.23 | 55 |
| mix of 4 KB | 53,912; 56,447; 57,557 | 59,004; 69,463; 68,654 | 373; 349; 349 | 299; 272; 281 | 1.24 | 80 |
| puts of 4 KB | 12,273; 13,196; 12,595 | 14,094; 15,540; 15,538 | 945; 881; 906 | 733; 645; 653 | 1.39 | 270 |
| mix of photos | 1,830; 2,422; 2,273 | 2,173; 5,901; 5,330 | 2,713; 2,039; 2,051 | 1,962; 1,456; 1,511 | 1.36 | 540 |
| puts of photos | 1,038; 681; 1,269 | **353; 389; 390** | 7,461; 5,929; 6,364 | 6,134; 5,350; 5,511 | 1.15 | 1,760 |

- The host withheld cores during the first pair: in the old build's mix of photos, and in the new build's gets and mix of 4 KB.
- The new build's syncs run in kernel workers, which these CPU times omit. For the whole machine, with the generator, the gain is 1.14 for the mix
  of 4 KB and 1.28 for its puts.
- **The puts of photos were slower.** 390 per second are 470 MB/s, the disk's sustained rate. They ran last, and the new build had written more
  just before, so it had probably used up the disk's burst allowance. The rates of both rows for photos say little about the builds.
- No goal is met yet, and the costs are 1.9 to 3.5 times their floors. What stands in the way is the second sync, the cipher and the socket copies for photos, and
  the gateway's own Go code for small gets.

## The puts of photos were not slower

The cause of the 390 puts per second above was the disk's burst allowance. Run alone, 33daf671 gave 648, 383 and 382 puts per second, and the new code 369, 365 and 375. On a
tmpfs, they gave 968, 1,273 and 2,174 against 995, 1,823 and 2,402.

## A put after group commit

`perf record` sampled all 32 cores of an idle machine for 2.3 s, once per column, after [group commit](group-commit.md) and [durable writes](durable-writes.md). The cells are µs per put for
all servers, in which samples sum to within 7% of the processes' CPU time. Photos had small caches, as full ones touch no new memory. The default caches added 190 µs while they filled.

| | 4 KB, 6 volumes, saturated | photos, 6 volumes, saturated | photos, 30 volumes, 1,300/s |
|---|---|---|---|
| MD5 | 7 | 674 | 645 |
| GMAC, 3 times on each side | | 542 | 505 |
| encryption and TLS | 14 | 192 | 190 |
| CRC32C | 2 | 130 | 135 |
| the kernel's copies | 7 | 231 | 204 |
| other time in socket calls | 75 | 623 | 848 |
| file system calls | 23 | 135 | 353 |
| the scheduler and its monitor thread | 107 | 499 | 1,276 |
| allocation, collection and page faults | 55 | 147 | 258 |
| other Go code | 272 | 786 | 1,175 |
| **gateway; volumes; coordinators** | 287; 146; 133 | 2,239; 1,193; 525 | 2,445; 2,392; 753 |
| their floors | 65; 85; 120 | 1,070; 570; 120 | the same |
| kernel workers, in addition | 40 | 78 | 278 |

The passes over a photo's bytes take 1,770 µs, which alone equals the floor, because the floor was computed with a faster run of each primitive. The rest is paid per call and per batch, and grows
with the number of volumes. The profile of the Go code is flat.

| candidate | result |
|---|---|
| One MAC for all three volumes | It would save 180 µs, but [each volume could then forge the others' payload](ciphertext-outside-tls.md). Not built. |
| `klauspost/crc32` 1.3.0 | 19.5 and 20.8 GB/s against the standard library's 18.8 and 19.4. It disables its AVX-512 code for CRC32C. |
| Encrypting ciphertext again in TLS | Only payloads of up to 32 KiB are, for under 14 µs at 4 KB. |
| Copies into aligned buffers | A large payload has none, except for its last page. |

## Uploads through each interface

One caller and **one run** of 0.4 s per cell, on that machine and a tmpfs. The cells are ms per upload, and include the client's own work.

    go test ./test/s3 -run '^$' -bench Upload -benchtime 0.4s

| | 3 KB | 700 KB | 5 MB | 150 MB |
|---|---|---|---|---|
| S3, unsigned payload | 3.0 | 7.6 | 25 | 285 |
| signed payload | 2.9 | 8.0 | 26 | 398 |
| signed aws-chunked | 3.1 | 7.4 | 28 | 309 |
| HTTPS with a checksum trailer | 3.1 | 7.2 | 27 | 285 |
| multipart, 10 parts of 8 MiB at a time | (33) | (38) | (61) | 239 |
| Go client | 2.5 | 6.0 | 23 | 702 |
| `zalstore put` | 46 | 45 | 72 | 754 |

- HTTPS and aws-chunked add at most 12%. A single stream is close to MD5's 250 ms for 150 MB, and a signed payload is hashed by the client before it is sent.
- The cells in parentheses include 80 MiB of buffers that the benchmark allocated for every upload, which it no longer does.
- The command line pays about 40 ms for its start and its TLS handshakes with 6 nodes.
- **The last two figures for 150 MB are not the interfaces'.** The volumes took twice the CPU time for the same bytes, and those cells ran last. The same order ran three times in one new virtual machine, with
  2 uploads per cell, and only the first was slow:

  | ms per upload (ms of server CPU time) | first run | second | third |
  |---|---|---|---|
  | S3, unsigned | 373 (1,300) | 437 (1,625) | 406 (1,685) |
  | Go client | 549 (1,810) | 363 (940) | 338 (895) |
  | `zalstore put` | 673 (2,070) | 462 (955) | 456 (1,010) |

  The host withheld cores in the later two. The likely cause is that the tmpfs reached memory which the virtual machine had never touched; no profile confirms that. On 4 busy cores of
  another machine, the Go client took 545 to 643 ms in either order, and S3 566 and 798. Nothing was changed.

## After group commit and grouped reads

4ff7ec03 adds [group commit](group-commit.md) and [grouped reads](grouped-writes.md), and also the code of cells and stripes. It alternated three times with 33daf671
and SeaweedFS 4.18 on an idle machine, with the same command and its own generator. The cells are µs of server CPU time per operation.

| workload | 33daf671 | 4ff7ec03 | gain | goal | SeaweedFS | against it | goal |
|---|---|---|---|---|---|---|---|
| gets of photos | 835; 813; 836 | 696; 746; 679 | 1.20 | 1.3 | 2,074; 1,953; 1,943 | 2.8 | 3 |
| gets of 4 KB | 208; 210; 205 | 145; 155; 136 | 1.43 | | | | |
| mix of 4 KB | 381; 366; 370 | 282; 293; 267 | 1.31 | 1.8 | 1,145; 1,180; 1,125 | 4.1 | 6 |
| puts of 4 KB | 985; 941; 1,024 | 551; 568; 520 | 1.79 | 1.6 | | | |
| mix of photos | 2,011; 2,067; 2,045 | 1,631; 1,595; 1,579 | 1.28 | 1.8 | 4,561; 4,445; 4,178 | 2.8 | 3 |
| puts of photos | 7,356; 6,630; 5,446 | 6,402; 5,785; 5,902 | 1.12 | 1.5 | | | |

| operations/s | 33daf671 | 4ff7ec03 |
|---|---|---|
| gets of photos | 23,630; 24,052; 23,675 | 24,879; 22,496; 25,654 |
| gets of 4 KB | 99,181; 98,576; 101,844 | 106,873; 96,571; 113,269 |
| mix of 4 KB | 49,181; 53,434; 53,157 | 60,950; 54,296; 67,049 |
| puts of 4 KB | 11,955; 12,396; 11,365 | 12,997; 12,452; 13,731 |
| mix of photos | 2,347; 2,683; 2,725 | 5,463; 5,726; 4,991 |
| puts of photos | 729; 406; 1,525 | 357; 371; 408 |

- Only the puts of 4 KB meet their goal. These times omit kernel workers, so the gain of the whole machine is lower.
- The new build's puts of photos again ran at the disk's sustained rate, and their gain is within the old build's range. [Runs of puts alone](group-commit.md) showed 1.43.
- The mix of photos is no cheaper than at 92c0abb6, whose gain was 1.36 on another host.
- The closed-loop rates of 4 KB gained less than at 92c0abb6, because requests now wait to share a write or a log entry.

## After the changes to scheduling

6e0ee513 adds the [adaptive GOMAXPROCS](adaptive-gomaxprocs.md), the [gateway's order of work](gateway-scheduling.md) and a timer slack of 300 µs, which SeaweedFS did not get.
The method is that of the previous section, and so is the unit.

| workload | 33daf671 | 6e0ee513 | gain | goal | SeaweedFS | against it | goal |
|---|---|---|---|---|---|---|---|
| gets of photos | 801; 785; 838 | 664; 711; 654 | 1.21 | 1.3 | 1,937; 1,934; 2,036 | 2.9 | 3 |
| gets of 4 KB | 201; 199; 211 | 130; 131; 129 | 1.55 | | | | |
| mix of 4 KB | 354; 355; 381 | 238; 256; 256 | 1.39 | 1.8 | 1,065; 1,126; 1,142 | 4.4 | 6 |
| puts of 4 KB | 909; 930; 987 | 459; 482; 477 | 1.95 | 1.6 | | | |
| mix of photos | 1,896; 1,964; 2,193 | 1,293; 1,569; 1,376 | 1.43 | 1.8 | 4,094; 4,614; 4,283 | 3.1 | 3 |
| puts of photos | 6,924; 6,509; 7,143 | 3,999; 4,683; 4,461 | 1.55 | 1.5 | | | |

| operations/s (get p99, put p99 in ms) | 33daf671 | 6e0ee513 |
|---|---|---|
| gets of photos | 24,764 (15); 25,592 (13); 23,656 (14) | 25,715 (11); 23,905 (13); 25,681 (11) |
| gets of 4 KB | 106,610 (5); 108,189 (5); 95,676 (6) | 118,147 (4); 118,205 (4); 118,724 (4) |
| mix of 4 KB | 55,990 (6, 26); 55,970 (6, 25); 47,895 (7, 50) | 62,492 (7, 25); 57,599 (7, 26); 57,715 (7, 24) |
| puts of 4 KB | 13,121 (26); 12,540 (27); 11,566 (33) | 13,251 (28); 12,707 (32); 12,766 (29) |
| mix of photos | 2,368 (57, 487); 2,526 (52, 477); 2,796 (54, 518) | 2,481 (62, 379); 2,505 (67, 393); 2,735 (71, 344) |
| puts of photos | 1,082 (285); 383 (242); 517 (270) | 414 (279); 413 (274); 488 (461) |

- Both kinds of puts meet their goal, and the mix of photos meets that against SeaweedFS. The photos' two results hold for the medians, but not for the worst runs.
- The mix of photos ran at the disk's sustained rate with both builds, so its closed loop waited for the disk. The new build's get p99 was higher in all three pairs there, and its put p99 lower.

## The two mixes against their floors

`perf record -g` sampled the servers of 8479172f for 4 s, in the workloads `mix` and `mix-small`. A sample belongs to the first row that matches a frame of its stack, with allocation, sockets and the scheduler tested first.
The cells are µs per operation, scaled to the processes' CPU time. The sampling and a contended host raise the totals above the published ones, least in the third runs.

| | photos, at 3,154; 3,749; 4,419/s | 4 KB, at 32,038; 35,924; 54,926/s |
|---|---|---|
| chunk cipher | 166; 170; 154 | 4; 5; 5 |
| MD5, GMAC and CRC32C | 171; 163; 168 | 2; 2; 2 |
| TLS between nodes | 26; 26; 23 | 8; 8; 7 |
| the kernel's copies | 155; 149; 130 | 4; 4; 4 |
| other time in socket calls, with loopback delivery | 374; 408; 346 | 104; 84; 56 |
| file system calls | 52; 64; 47 | 7; 7; 6 |
| other time in system calls and interrupts | 76; 69; 55 | 17; 18; 17 |
| the scheduler, channels and the monitor thread | 319; 279; 218 | 81; 70; 56 |
| allocation, collection and page faults | 51; 54; 40 | 15; 15; 14 |
| RPC code | 140; 135; 116 | 39; 38; 34 |
| HTTP, S3 and SigV4 | 58; 59; 51 | 32; 34; 32 |
| the client's code | 71; 62; 62 | 21; 20; 20 |
| coordinators' and volumes' own code | 69; 63; 61 | 20; 22; 20 |
| **total** | 1,729; 1,698; 1,474 | 356; 323; 274 |
| gateways; volumes; coordinators in the third run | 927; 381; 166 | 176; 57; 42 |
| goal; floor | 1,090; 540 | 197; 80 |

In the third runs:

- **Photos pay 820 µs for their bytes,** in the first five rows. The floor has under 500 for those, from each primitive alone with warm caches on a faster processor. The goal would leave 270 µs for the rest, which takes 650.
  That is paid per request and per wake-up. The disk limits the rate, so nodes sleep between requests and batches are small: the same rows take 200 µs at 4 KB and 12 times the rate.
- **At 4 KB, the kernel and the primitives take 97 µs,** which is 1.2 times the floor. The floor has no wake-ups and almost no Go code, and those are the gap: 56 and 120 µs. The goal needs 77 less, which is 44% of the two.
- No change was made. The Go code [has no hot spot](rest-of-a-get.md), and what remains is a [vector cipher](vector-gcm.md), which was rejected, and the [second sync](second-sync.md), which safety needs.

## Against the first working version

The product code of b82e105a alternated three times with [39445c7](baseline.md) on an idle machine, with today's generator. No request failed. The first version has no encryption, no mark
syncs and no timer slack. Its writes are buffered, and the kernel's workers are omitted for both.

    DURATION=5s SERVER=PATH tools/measure-workloads zalstore memory mix-small puts-small mix puts

| workload | 39445c7, µs | b82e105a | 39445c7, operations/s (get p99, put p99 in ms) | b82e105a |
|---|---|---|---|---|
| gets of photos | 1,940; 1,770; 1,749 | 655; 688; 672 | 12,906 (28); 14,398 (21); 14,414 (21) | 25,851 (12); 24,437 (12); 25,152 (12) |
| mix of 4 KB | 512; 488; 499 | 235; 242; 239 | 44,888 (12, 26); 48,706 (12, 23); 47,216 (11, 23) | 63,288 (6, 25); 61,757 (6, 24); 61,947 (7, 25) |
| puts of 4 KB | 921; 911; 913 | 441; 494; 463 | 18,775 (22); 19,485 (21); 19,135 (22) | **13,688** (26); **12,304** (30); **12,983** (28) |
| mix of photos | 3,324; 2,904; 3,315 | 1,274; 1,348; 1,307 | 3,414 (42, 688); 5,328 (19, 223); 3,678 (39, 561) | 5,699 (34, 272); 2,582 (72, 387); 5,840 (22, 171) |
| puts of photos | 12,508; 14,302; 9,286 | 4,335; 4,198; 4,421 | 312 (317); 284 (561); 344 (266) | 392 (270); 631 (244); 483 (281) |

- The CPU times are within 7% of those of 6e0ee513. 33daf671 and SeaweedFS were not run again, so their ratios stay those of that series.
- **Small puts have not regained the first version's rate.** They take half of its CPU time, but the closed loop waits for the [second sync](second-sync.md) and the [group commit](group-commit.md).
- In the saturated mix of photos, the get p99 follows the disk in both builds: it is lowest in the runs that had burst allowance left. The six runs do not show that either build has a worse tail at an equal rate, nor exclude it.

### With 30 volumes, and at 60% of the load

These followed each run of b82e105a, for 4 s after 3 s, with 1,500 photos. No other build ran them, and a saturated mix of photos on 30 volumes was not measured.

| mix | volumes | operations/s | µs | get p99; put p99, ms |
|---|---|---|---|---|
| 4 KB at 60% | 6 | 37,881; 37,013; 37,130 | 285; 289; 277 | 6; 18 to 20 |
| 4 KB, saturated | 30 | 48,638; 48,677; 47,994 | 346; 347; 356 | 6; 29 to 30 |
| 4 KB at 60% | 30 | 29,144; 29,182; 28,625 | 411; 407; 420 | 6; 27 to 29 |
| photos | 6 | 1,562; 1,584; 1,604 | 1,684; 1,921; 1,749 | 9; 28 to 34 |
| photos | 30 | 1,604; 1,608; 1,585 | 1,980; 2,149; 1,987 | 9; 27 to 29 |

At 4 KB, 30 volumes cost 1.45 times as much, the lower load 1.19 times, and both 1.72 times. For photos, the factors are 1.14, 1.34 and 1.52. So the saturated figures with 6 volumes understate a production cluster's cost.

## Against SeaweedFS, with equal timer slack

The [earlier comparison](#after-the-changes-to-scheduling) gave the timer slack only to Zalstore. It was repeated with that slack for both, on the product code of b82e105a: three alternated runs of 5 s, without an error.

| µs of server CPU time per operation | Zalstore | SeaweedFS 4.18 | ratio of each pair | of the medians | goal |
|---|---|---|---|---|---|
| mix of photos | 1,348; 1,420; 1,377 | 4,009; 4,252; 4,183 | 2.97; 2.99; 3.04 | 3.04 | 3 |
| gets of photos | 690; 705; 682 | 2,243; 1,910; 1,939 | 3.25; 2.71; 2.84 | 2.81 | |
| mix of 4 KB | 248; 250; 234 | 1,194; 1,099; 1,128 | 4.81; 4.40; 4.82 | 4.55 | 6 |

The slack changed SeaweedFS's medians by under 3%. **The mix of photos is at its goal within the noise, with two of three pairs just below it, and small objects miss theirs.**
The host delayed SeaweedFS's runs more: their cores waited for 17 to 88 s in total, against 1 to 22 s in Zalstore's, which took 40% of the time.
