# The order of work in a gateway that is short of CPU

## A backlog lowers the capacity

A queue before parsing was built against this in b563da78, and [removed](#why-the-queue-was-removed) in 5c11b12a.

With 4,000 requests in flight, a gateway on one core served about a quarter fewer than with 256. At 80% load,
[a backlog therefore did not have to drain](resuming-writes.md#refusals-at-80-load).

Two profiles, with 256 and 4,000 connections that were opened during the measurement, differed in these shares of the CPU time:

| Cause | 256 | 4,000 |
|---|---|---|
| The runtime's timers | 0.8% | 4.0% |
| The limiter, with its heap of waiters | 0.4% | 3.2% |
| `select`, on channels that have left the cache | 3.7% | 5.4% |
| Closing connections | 0.3% | 2.6% |

Garbage collection and the growth of stacks were not among the 55 largest increases. The rest was spread over the first access to each
request's memory after a wait. The machine has no counters for cache misses, so those are inferred.

The common cause is the order of work. The kernel reports ready sockets first in, first out, and the runtime has no priorities. A volume's reply
therefore waits behind thousands of new requests, and all of those start before one ends. Each of a get's steps then finds its memory evicted.

### Options

4 KB with 12% puts, a gateway on one core of a busy machine, five alternating runs of 2 to 2.5 s. Each includes opening its connections.

| Option | In flight | Operations/s |
|---|---|---|
| Unchanged | 256 | 12,209 (11,263–15,502) |
| Unchanged | 4,000 | 9,185 (7,755–11,276) |
| 64 requests continue per poll of the network, after their authentication | 4,000 | 9,814 (8,980–12,660) |
| 64 requests start per poll, before they are parsed (built) | 4,000 | 10,998 (9,983–12,925) |

A limit on the requests in progress was rejected without a trial. It would have to tell a lack of CPU from an election, a slow client or a distant zone.
A limit per poll does not: a process with an idle core polls within microseconds. In three runs each, 32 and 96 per poll did not differ beyond the noise.

**A wrong measurement.** A closed loop with a warmup counts the requests that start after it, and divides by the time until the last one ends. With 0.35 s of
latency in a run of 2 s, that alone understates the rate by 15%. `BenchmarkBacklog` has no warmup.

### Result

`BenchmarkBacklog` compared the same binary with and without the queue. **Only the busy machine shows a gain.**

| Machine | Queue | Operations/s with 85 in flight | With 4,000 | CPU per operation with 4,000, µs |
|---|---|---|---|---|
| busy, alternating | without | 7,610; 12,830; 7,292; 8,254 | 9,017; 10,111; 7,466; 9,647 | 110; 98; 132; 102 |
| | with | 6,120; 9,998; 9,618; 11,672 | 10,065; 11,581; 10,249; 9,986 | 97; 86; 97; 99 |
| otherwise idle | without | 12,231; 14,254; 14,824 | 11,759; 11,745; 10,663 | 85; 85; 93 |
| | with | no result; 12,999; 12,236 | no result; 10,988; 9,071 | no result; 91; 108 |

The second comparison was flawed: by the order of the jobs, the runs with the queue started earlier, beside two other clusters. Their ratios of 85% and 74% are no better
than the 96%, 82% and 72% without it. A machine with an uncontended cache may have less to gain.

The run without a result printed no figure and no failure, and probably reached its timeout of 60 s. Its output and its command were not kept. **The likely cause is a build inside the benchmark.**
It compiled `zalstore` even if `-executable` named one, and that run was the first on its machine. With an empty build cache, that takes 48 s on 10 cores, and the benchmark about 15 s more.
The build is now skipped. A hang was the first guess, but none occurred in 11 further runs with the queue, 15 closed loops, or 40,000 random bursts against the queue and the poller.

With the queue, timers and the limiter are no longer among the increases in the profile. What remains is paid once per connection: in runs of 2 s, closing took 3.8% more of the
CPU time, accepting 3.5% and the growth of stacks 1.9%. Nothing was tried against those.

### Overload and fairness

The limiter does not see this queue, which was the defect in [hidden-queues.md](hidden-queues.md).

| Option | Verdict |
|---|---|
| Refuse overdue requests in the queue | Not built: it would repeat the limiter's rules for shares, failovers and closed loops, on an unverified identity. |
| Order by the access key of the connection's previous request | Not built: a proxy sends several keys' requests on one connection. |
| Round-robin by the key that the unparsed header names, and a bypass once a request has waited 0.8 s | Chosen. A false name can delay that key by 0.8 s, and causes no refusal. |

The bypass lasts while more requests arrive than the queue had served, and at most 15 s at a time. At 16,000 offered requests per second, two runs each
served 6,130 and 6,612 without the queue, and 6,036 and 6,689 with it. **The cost is at the start of an overload:** over its first 6 s, the get p99 was
2.2 and 2.4 s instead of 1.7 and 1.5.

### Why the queue was removed

097e33b6 and 5c11b12a differ only in the queue. They alternated three times on an otherwise idle machine with 32 cores, with the same jobs in the same order, and three
clusters at a time. No request of a failover failed. Latencies are in ms.

| Measurement | With the queue | Without |
|---|---|---|
| `BenchmarkBacklog`, ops/s with 85 in flight | 12,027; 8,418; 13,877; 13,335; 12,853; 12,984 | 13,344; 13,058; 14,612; 15,155; 15,710; 11,052 |
| with 1,000 | 8,294; 8,846; 12,883; 13,136; 12,186; 12,715 | 10,690; 12,081; 13,634; 13,520; 11,971; 10,199 |
| with 4,000 | 8,789; 9,936; 11,401; 10,953; 10,752; 11,124 | 6,852; 10,342; 10,086; 9,894; 7,858; 10,114 |
| the rate with 4,000, in % of that with 85 | 83 (73–118) | 67 (50–92) |
| Closed loop of 3 gateways, 4 KB, 9 runs | 25,568 (24,042–27,884) | 26,719 (25,551–28,199) |
| Leader paused at 80% of that: slowest get | 43; 48; 31 | 46; 45; 64 |
| recovery | 800; 700; 700 | 800; 800; 800 |
| At 90%: slowest get | 52; 74; 43; 76; 53; 57 | 38; 112; 69; 77; 68; 64 |
| recovery | 1,300; 1,300; 900; 900; 1,400; 800 | 800; 2,100; 900; 4,000; 1,000; 1,700 |
| A follower's zone cut off at 60%: slowest get | 93; 114; 112 | 90; 72; 116 |
| get p99 in the last 3 s of the outage | 17; 18; 24 | 16; 14; 13 |

**The queue did gain something.** With 4,000 in flight its median was 9% higher, and its worst run 28%. At 90% load its worst recovery was shorter, although
the ranges overlap and it was offered 4% less.

It was removed all the same. Up to 80% load, a failover leaves about 500 puts per gateway, and the queue gained nothing with 1,000. It lowered the peak rate by about 4%, also with
overlapping ranges, and it delayed the first refusals of every overload by 0.8 s. So a gain beyond the supported load cost a guarantee, some capacity and 200 lines.

[The known issue](../docs/known-issues.md#delays-and-refused-requests) therefore stays. It has no expected-failure test, because its cause is the CPU time per request. That is 0 on a
fake clock, and a simulated cost would only return the assumption. `BenchmarkBacklog` shows it.

## Gets waited for puts

With photos at 80% of a closed loop's rate, the get p99 exceeded 25 ms without any fault. The gateways were at 76 to 91% of their core, and the busiest volume at about 25%, the
leader at 32% and the generator at 0.8 of its 16 cores. A gateway ran no garbage collection in 6 s of photos or 12 s of 4 KB.

Puts are 12% of the requests and, by estimate, 40% of a gateway's CPU time. A get needs at least three polls of the network, and each waited until all hashing, encryption and
sending that was runnable had ended, or for 10 ms. `runtime.Gosched` does not help, because the runtime runs the yielded goroutine again before it polls.

Each row has six runs of `BenchmarkFailover` with a paused leader, on an otherwise idle machine. Latencies are in ms.

| Series | Variant | Get p99 before the fault | Put p99 before it | Slowest get |
|---|---|---|---|---|
| 1 | unchanged | 32; 22; 26; 27; 51; 27 | 71; 55; 59; 63; 105; 61 | 139; 114; 70; 42; 65; 85 |
| 1 | Every hash waits for a shared poll after 128 KB. | 32; 44; 26; 17; 22; 38 | 71; 92; 64; 53; 60; 89 | 81; 98; 120; 86; 112; 114 |
| 1 | So do encryption and large writes. | 42; 28; 16; 50; 29; 29 | 92; 78; 51; 117; 70; 84 | 115; 99; 79; 81; 51; 129 |
| 1 | So does the decryption of large gets. | 34; 33; 38; 30; 21; 49 | 82; 85; 77; 78; 59; 109 | 137; 155; 73; 86; 72; 91 |
| 2 | unchanged, and without the queue above | 35; 60; 22; 28; 26; 48 | 85; 119; 50; 53; 61; 93 | 104; 90; 176; 104; 109; 97 |
| 2 | One computation of a put runs per poll (chosen). | 14; 14; 12; 15; 13; 14 | 70; 57; 54; 74; 59; 77 | 58; 71; 49; 57; 45; 66 |

**The first design gained nothing.** All computations shared one poll, so each ran a slice between two polls. That is processor sharing, and a get still waited for as many slices
as there were puts. A FIFO lock around the poll makes it a priority. The writers of connections no longer yield either, because a read request can be queued behind their payload.

A computation runs freely for a quarter of its last wait, so puts keep about a fifth of the time. Only the gateway's process enables this: a Go client does not reorder its program's goroutines.

**The cost** is about 6% of a closed loop's rate, which was 4,283 (3,892–4,750) against 4,573 (4,267–4,891). The offered load was lower by as much, at an equal 84% of the gateways' core.
Gateways with several cores were not measured.

What remains is the queueing of puts among themselves. Their p99 is 48 to 112 ms at this load. [The runs](runs/failover.md#third-series) have the whole table.

### The cost in an overload

This was found only later. At twice its peak rate, a gateway on one core now serves most gets, and its puts of photos take [up to 16 s](runs/overload.md#repetition). Before, both kinds lost about half of their
rate, and took up to 8 s. The limiter admits by count, and the slow puts fill it. They need 40% of the core, and get 20%.

Two remedies ran on 4 busy cores, where the gateway shared one with a busy process. Rates cover the 12 s of the overload, in % of the peak's.

| Variant | Gets | Puts | Slowest get, s | Slowest put, s | Slowest refusal, s |
|---|---|---|---|---|---|
| unchanged (chosen) | 165; 145; 165 | 79; 78; 87 | 1.1; 1.0; 0.9 | 13; 15; 13 | 7.1; 11; 7.3 |
| No yielding for 2 s after a wait of 0.25 s | 68 | 83 | 3.9 | 6.6 | 3.4 |
| The same after 0.5 s (90e17cc3) | 56 | 60 | 3.8 | 5.1 | 2.4 |
| Half of the time for puts after a wait of 0.5 s | 103 | 98 | 3.0 | 13 | 5.6 |

A second run of the last row failed before its overload, with 123 refused puts. The suspension serves under half as many gets and no more puts, so it was not kept, and the delay is a known issue.
A flood of gets does not lock out another key's photos: their put p99 was 1.2 s unchanged and 1.6 s with the suspension, without an error. A limit on admitted puts that follows their own throughput was not tried.
