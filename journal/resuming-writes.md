# Resuming writes after an election

## Problem

Once gets continued without a leader, the writes of half a second all resumed together and delayed them. In [the prototype](failover-prototypes.md), a fixed
limit of 32 writes per process removed that, but it suited only one rate and one disk.

## Options

| option | verdict |
|---|---|
| A fixed limit | Rejected: with slower disks it caps the throughput for good. |
| Replay the waiting writes at a multiple of their arrival rate | Not built: at 80% load, twice the writes already exceed the capacity, and a fixed rate cannot notice that. |
| Hold writes while the leader is silent, and release them at a concurrency that follows the gets | Chosen. |

The limit starts at twice the mean number of running writes, plus 16. It grows by a quarter in each round trip while the active gets stay below twice their
own mean plus 16, and otherwise falls back. Active gets are rate times latency, so this needs no timing of requests.

A wrong limit must not become an outage. No write is held for over 0.6 s, so writes leave the queue at least as fast as they arrive. The limit ends with the
queue, 3 s after the election, or as soon as the old leader answers.

## Result

With a paused leader at 80% load, the slowest get took 42, 84 and 148 ms with the limit, and 97, 113 and 315 ms without ([runs](runs/failover.md)). Only the first
pair is from a quiet machine. There the limit had a cost: puts recovered after 1.0 s instead of 0.6 s, and the gets' p99 exceeded 25 ms until 1.1 s instead of 0.7 s.

Each doubling of a process's descriptor table blocked it for 32 to 40 ms while the waiting puts opened connections. Nodes and `zalstore bench` now grow it to 65,536
entries at the start.

## Refusals at 80% load

One run of [the first series](runs/failover.md) refused 1,418 requests. On a freshly started virtual machine, one of 8 runs with a leader's fault refused 1,045, and another ended with latencies of 4 s.
In the latter the election was over, and the p99 normal again, before the queue began to grow. The first guess was a storm of hedges or of rounds without the leader. A closed loop on one gateway core showed something else:

| requests in flight | ops/s | hedged reads in 5 s |
|---|---|---|
| 85 | 8,108; 9,367; 7,201 | 127 |
| 1,000 | 7,237; 8,470; 8,395 | 171 |
| 4,000 | 5,854; 7,361; 6,589 | 814 |

With 4,000 connections, a gateway served 72 to 92% of its rate with 85, on a noisy machine. The profile spread the extra 48 µs per request over every function that first touches a stack, a buffer or a socket, which suggests cache misses. The limiter's
queue took 7 µs of it. **So at 80% of the capacity, a backlog of thousands of requests need not drain,** and grows until the gateway refuses some. Any dip in the machine's speed can start it.

Those runs probably had such a dip: the first use of a page of a new virtual machine is slow. After 40 GB had been written and deleted beforehand, the same benchmark had no backlog, and its get p99 before the fault fell from 15–61 ms to 6–36.

| attempt | ops/s with 4,000 in flight |
|---|---|
| unchanged | 7,361; 6,589 |
| no limit for a lack of CPU | 5,965; 6,830 |
| that limit with a target of 5 ms instead of 50, to keep fewer requests active | 6,476; 7,298 |

Neither differs by more than the noise, so the limit is unchanged. [A queue before parsing](gateway-scheduling.md) was added later.
