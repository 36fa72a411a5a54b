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
