# The order of work in a gateway that is short of CPU

## A backlog lowered the capacity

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

## Options

4 KB with 12% puts, a gateway on one core of a busy machine, five alternating runs of 2 to 2.5 s. Each includes opening its connections.

| Option | In flight | Operations/s |
|---|---|---|
| Unchanged | 256 | 12,209 (11,263–15,502) |
| Unchanged | 4,000 | 9,185 (7,755–11,276) |
| 64 requests continue per poll of the network, after their authentication | 4,000 | 9,814 (8,980–12,660) |
| 64 requests start per poll, before they are parsed (chosen) | 4,000 | 10,998 (9,983–12,925) |

A limit on the requests in progress was rejected without a trial. It would have to tell a lack of CPU from an election, a slow client or a distant zone.
A limit per poll does not: a process with an idle core polls within microseconds. In three runs each, 32 and 96 per poll did not differ beyond the noise.

**A wrong measurement.** A closed loop with a warmup counts the requests that start after it, and divides by the time until the last one ends. With 0.35 s of
latency in a run of 2 s, that alone understates the rate by 15%. `BenchmarkBacklog` has no warmup.

## Overload and fairness

The limiter does not see this queue, which was the defect in [hidden-queues.md](hidden-queues.md).

| Option | Verdict |
|---|---|
| Refuse overdue requests in the queue | Not built: it would repeat the limiter's rules for shares, failovers and closed loops, on an unverified identity. |
| Order by the access key of the connection's previous request | Not built: a proxy sends several keys' requests on one connection. |
| Round-robin by the key that the unparsed header names, and a bypass once a request has waited 0.8 s | Chosen. A false name can delay that key by 0.8 s, and causes no refusal. |

The bypass lasts while more requests arrive than the queue had served, and at most 15 s at a time. At 16,000 offered requests per second, two runs each
served 6,130 and 6,612 without the queue, and 6,036 and 6,689 with it. **The cost is at the start of an overload:** over its first 6 s, the get p99 was
2.2 and 2.4 s instead of 1.7 and 1.5.
