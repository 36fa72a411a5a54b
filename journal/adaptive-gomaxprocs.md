# GOMAXPROCS that follows the load

## Problem

A photo's put cost 5,900 µs, of which the passes over its bytes explain 1,800. The Go profile of the rest is flat, because the rest is hand-offs: a put
passes through about 30 goroutines in 7 processes. While the runtime has an idle processor, each of them wakes a thread, which spins, finds nothing and sleeps again. The goroutine then
often runs on a core with cold caches. Nodes are mostly in that state. A volume at the production peak uses 0.14 cores, and had a processor for every core of its machine.

Earlier work removed [single hand-offs](direct-writes.md), and found that they pay only when the last one of a process goes. It had also seen that
[one core per process](idle-cpu.md) saves 20%, and rejected that as a limit under load.

## Design

Each second, a node sets GOMAXPROCS to its CPU load divided by 0.7, rounded up, between `--min-cores` and `--max-cores`.

| case | rule |
|---|---|
| A burst, or a machine that is short of cores | Below the maximum, a check runs every 50 ms. If the processors were 95% busy, or the check is 25 ms late, the node returns to the maximum at once. Admission sheds load only after three samples of 100 ms. |
| Requests that arrive together | More than 2 runnable goroutines per processor on average add one processor for 10 s. |
| An idle node | Below 0.02 cores it stays at the maximum. The checks would cost more than they save, and the first burst finds all cores. |
| Structures that are sized by GOMAXPROCS | Our worker pools use the maximum, and Pebble is opened at the maximum. |

A change stops the world once, and waits for a running garbage collection to end. After the first change, the runtime no longer follows a changed CPU limit of its cgroup.

## Measurements

A machine with 32 cores and one disk ran `zalstore dev --gateways 3`, whose nodes have at most 5 cores, and volumes 2. The variants alternated three times with one binary, each on a fresh
cluster. The loops are closed unless a rate is given, and the mixes have origin reads. CPU times are µs per operation of all servers. No request failed.

A prototype lacked the rule for runnable goroutines. Its runs lasted 4 s after 3 s, and some ran beside a profiler.

| | fixed | prototype | gain |
|---|---|---|---|
| puts of photos, 64 in flight | 6,093; 4,900; 5,215 | 4,039; 3,754; 3,714 | 1.39 |
| their rate, which is the disk's | 706; 525; 503 | 861; 615; 756 | |
| 300 photos/s | 7,779; 7,958; 8,485 | 6,299; 6,329; 6,442 | 1.26 |
| their p99, ms | 19; 19; 20 | 28; 26; 26 | |
| mix of photos, 1,000 keys | 1,355; 1,409; 1,468 | 1,170; 1,137; 1,183 | 1.20 |
| mix of 4 KB | 308; 277; 260 | 245; 260; 267 | 1.07, within the range |
| puts of 4 KB, 256 in flight | 535; 562; 518 | 451; 412; 476 | 1.19 |
| **their rate** | 13,440; 12,502; 13,796 | **10,569; 10,357; 11,212** | |

**The prototype lost 21% of the small puts' rate.** A log entry completes up to 128 puts at once, and a gateway with one or two processors answered them in turn. The callers
then sent less, so the load never reached the threshold. Its run queue had 16 to 25 goroutines, against 1 to 4 with photos, which the added rule detects.

The kept code ran for 3 s after 2.5 s, against `--min-cores 64`. **The host withheld 7 to 9% of the cores in the second and third pairs,** so compare within a pair.

| | fixed | kept | gain in each pair |
|---|---|---|---|
| puts of photos | 6,349; 5,420; 5,441 | 3,706; 4,719; 4,722 | 1.71; 1.15; 1.15 |
| mix of photos | 1,349; 2,345; 2,094 | 1,110; 1,700; 1,674 | 1.22; 1.38; 1.25 |
| its get p99, ms | 21; 39; 35 | 17; 30; 29 | |
| puts of 4 KB | 535; 764; 658 | 473; 689; 594 | 1.13; 1.11; 1.11 |
| their rate | 13,627; 7,442; 9,084 | 13,687; 7,755; 9,432 | |
| the same with 0.5 runnable goroutines as the limit (not kept) | | 491; 722; 686 | |

The gain of 1.71 is too high: that fixed run was the first to fill the gateways' caches, in a new virtual machine. The rule keeps gateways at 2 processors for photos, so
the kept code probably gains less there than the prototype. The price is about 7 ms of the put p99 at a low rate, measured with the prototype. The mix of 4 KB saturates the gateways, and was not repeated.
Failovers and sudden bursts were not timed.

## What is left of a photo's put

`perf record -a` sampled the prototype at 300 photos/s for 2 s, once. The samples cover 5,240 of the processes' 6,299 µs.

| µs per put | gateway | 3 volumes | 3 coordinators |
|---|---|---|---|
| MD5 | 574 | | |
| GMAC, 3 times on each side | 208 | 234 | |
| encryption and TLS | 125 | 13 | 30 |
| CRC32C and XXH3 | 62 | 119 | 10 |
| the kernel's copies | 53 | 168 | 3 |
| other time in socket calls | 350 | 208 | 300 |
| file system and other calls | 43 | 386 | 178 |
| the scheduler and its monitor thread | 164 | 316 | 208 |
| allocation, page faults and copies in Go | 60 | 89 | 71 |
| other Go code, and interrupts | 294 | 346 | 627 |
| **total; floor** | 1,933; 1,070 | 1,879; 570 | 1,427; 120 |
| system calls; context switches (kept code, on 4 busy cores) | 70; 14 | 81; 27 | 65; 23 |

The first five rows are the passes over the bytes, with 1,600 µs. Waking threads for goroutines fell to 9 µs. The rest is paid per message and per sync: at this rate a log entry
has about 2 puts, and each of its volumes syncs a replica and a mark. The floor assumes full batches. In the closed loop, which has them, the coordinators take 550 µs instead of 1,950.

| other option | result |
|---|---|
| A timer slack of 0.25 or 1 ms, so that the monitor thread wakes less often | 7,586; 7,520 and 7,168; 6,494 µs against 8,578; 7,109, on 4 busy cores. That is within the noise, and one processor needs a prompt monitor during a blocking call. |
| One processor always | 5,826; 6,963 in the same series, which led to this design. |
| Not caching new photos in the gateway | Not built. Page faults were a quarter of the samples while the cache filled in a new virtual machine, and 2% in later clusters. A full cache has none. |
| Dropping a follower's reply to the message that only announces a commit | Not built. It would save 2 of an entry's 8 messages. |
