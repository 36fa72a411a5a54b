# Garbage collection set the p99

A closed loop reached 106,000 ops/s at 4 KB, but three searches for the highest rate within the p99 limits ended at 38,103,
38,103 and 42,168. Tuning with closed loops alone had hidden this.

Collector traces showed a gateway marking for 32 to 57 ms every second. The heap grew by only 2 MB meanwhile: each
connection's goroutine has to assist at its first allocation, so a collection is nearly a pause. Each cached chunk was
four heap objects. The generator also stalled for 64 ms, which counts as the store's latency.

| change | get p99, ms |
|---|---|
| 64 MiB between collections, at 85,000 ops/s | 46; 53; 50 |
| 512 MiB for every node, and nothing else | 61; 65; 52 |
| 64 MiB, at 60,000 ops/s on a second machine (one run) | 89 |
| chunks up to 32 KiB in fastcache, 256 MiB for gateways and fewer collections in the generator (one run) | 22 |
| and 16 MiB memtables instead of 64 MiB (one run; not kept) | 26 |

More headroom alone was the first guess and gained nothing. The three kept changes were measured only together. With
512 MiB for gateways, 70,000 ops/s passes in two runs of three, and 85,000 still has a get p99 of 26 to 68 ms.

## Allocating less

One gateway under the 4 KB workload, one run each. Counts are from its metrics and bytes from a heap profile; both include
connection setup and cache growth.

| cumulative change | allocations per request | KB per request |
|---|---|---|
| none | 61 | 6.3 |
| pooled requests and responses ([http-server.md](http-server.md)), and `GetOptions.Reuse` | 40 | 3.3 |
| reused channel and ticker of a call | 30 | 2.0 |

A third of the rest is the decoded lookup response, and a sixth the text of the request header. With the second row and a
cheaper generator, 100,000 ops/s had a get p99 of 81; 15; 8 ms over 3 s.

In short runs, first touches of the headroom's pages are about 8% of a gateway's CPU, so 128 MiB was tried instead of 512.
The host was contended and the result inconclusive: 7,148; 6,214; 6,923 ops per server core-second against 6,781; 5,991;
7,460. At 110,000 ops/s for 9 s both missed the limit, with a get p99 of 61; 115; 54 ms against 52; 967; 479 ms. The default stays.

## A late spike after a leader fault

At 59,000 ops/s, the limits held again 2 s after the leader's fault, and were then exceeded in one second, 5 or 6 s after it.
The suspects were the generator, which closes connections after 4 idle seconds, and its own collections. Neither is the
cause: the spike also occurred in 2 runs of 3 with an idle time of 40 s, and a trace of a run with the spike showed no
collection in the generator.

The outage makes the generator open up to 4,000 connections per gateway. In a traced run, each gateway's first
collection came 5 to 8 s after the load began and marked for 41, 67 and 131 ms, with 5 to 34 MB of stacks. Without a fault
it marks for 9 to 42 ms. That is the probable cause, but it is not proven: with 4 GiB of headroom, 2 runs of 3 still had a late
spike, on a host that withheld a third of the CPU time.

**Wrong guess: start collections early.** The runtime starts one 4 MB below the heap goal, so requests do most of the
marking as assists. A goroutine instead forced a collection at two thirds of the way to the goal. Three alternating runs of
25 s at 70,000 ops/s:

| | assist CPU per gateway collection, ms | put p99, ms | get p99, ms |
|---|---|---|---|
| the runtime's trigger (kept) | 27 to 39 | 18; 25; 23 | 7; 12; 10 |
| forced early | 19 to 46 | 23; 29; 22 | 10; 12; 11 |

It gains nothing, presumably because each goroutine that allocates does a minimum of 64 KB of scan work, however distant the goal.
