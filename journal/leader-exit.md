# Noticing that the leader has exited

## Problem

480 ms of the 500 ms after a kill of the leader were the election timeout, although the kernel closes the process's connections at once
([prototypes](failover-prototypes.md)).

## Options

| option | verdict |
|---|---|
| Campaign when the leader's connection ends | Rejected: a reset of a running leader's connections would depose it. |
| and a dial then fails for any reason, as in the prototype | Rejected: a failed lookup or handshake says nothing about the process. |
| and the leader's machine refuses or resets a new connection | Chosen. Lost packets and a lack of CPU cause only silence. |

A follower that is wrong only forgets the leader until the next heartbeat, because PreVote needs a majority. The followers notice the exit at slightly
different times, and one that has not yet ignores pre-votes. The first candidate therefore repeats its pre-vote at every tick.

## The timeout stays at 500 ms

`tools/measure-packet-loss all` drops 10% of the packets between all nodes. Up to four clusters shared 4 cores, and in the longer runs the
simulation saturated those cores as well. A cell lists the terms that each run added.

| election timeout, ms | heartbeat, ms | 60 s at 300 ops/s | 120 s at 100 ops/s, saturated |
|---|---|---|---|
| 500, with the detection of an exit | 50 | 0 | 0; 0 |
| 350 | 25 | 0 | 2; 0 |
| 200 | 25 | 11 | not run |

With gets that continue without a leader and with [zones](zones.md), three further runs of 120 s added no term and had no error. One had 300 ops/s on 2 cores. The other two had 100 ops/s
each, and shared 2 cores with 8 busy loops.

TCP retransmits after at least 200 ms, so two losses in a row take 400 ms. More heartbeats on the same connection do not help with that.

## Large processes

Linux frees a process's memory before it closes its sockets. That took 70 ms for 6 GiB in huge pages and 1.2 s in small ones. Until then the
leader looks paused: gets continue, and writes wait for the election timeout.

Coordinators requested huge pages only for the first 2 GiB of their heap, and now do for twice their cache. A build that touched 6 GiB after its start was
killed as the leader at 1,000 requests per second, in three alternated runs each:

| huge pages | slowest put, ms | slowest get, ms |
|---|---|---|
| 2 of 6.3 GiB | 549; 522; 545 | 31; 35; 30 |
| 6.7 of 6.8 GiB | 111; 125; 110 | 33; 25; 31 |

That took 7% more memory. The cost of finding huge pages on a machine with fragmented memory was not measured. With `transparent_hugepage=never`, the first row remains. Two remedies
for that were considered and not built.

| remedy | objection |
|---|---|
| A child that shares the address space, and so frees it after the sockets have closed | It needs assembly for each architecture. The OOM killer and a kill of the control group end both processes together. |
| Threads with descriptor tables of their own, which hold a connection to each follower | Those sockets would be outside Go's poller and the RPC layer. |
