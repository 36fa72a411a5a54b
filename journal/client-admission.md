# Admission control in the client

## Problem

At twice the sustainable load, goodput should stay above 80%. The first guess was that the coordinators' bounded queues
and fixed client limits (131,072 gets and 16,384 writes, sized for an election at Zalvora's peak) would do. They did
not. On a smaller cluster that backlog takes longer than the 3.5 s timeout, so coordinators answer lookups that have
been abandoned.

## Options

Go client, 4 KB, 12% puts, 8 s. All nodes were pinned to one core of a shared machine whose load average was 46 to 106,
so the figures are noisy. A closed loop gave 47,000 ops/s before and after; the runs offered 94,000, alternately.

| Option | Goodput, ops/s | Worst second | Slowest get | Largest process |
|---|---|---|---|---|
| Fixed limits | 10,400; not recorded for the second run | 15; 0 | 12.9 s; over 11 s | 3.7 GiB |
| Limit = recent throughput x horizon | 22,600; 25,400; 30,800 | 10,000; 11,800; 22,800 | 1.6; 1.7; 0.8 s | 1.3 GiB (first run) |

A limit on latency alone was rejected without a trial, because an election raises latency too and must cause no error.
The horizon is 1.2 s, which covers an election, and falls to 0.2 s once a request has been refused.

The second option ends the collapse but reaches only 48 to 65%. The mix had shifted: puts kept 82 to 110% of their rate
while gets were refused. Writes are therefore now also refused whenever gets are. That change is not measured yet.

With 400 KB puts alone, the leader's limit on bytes in flight acts first. One run gave 301 puts/s at twice the load
against 310 in a closed loop, but with a median latency of 2.7 s, and most of them completed in the last second.
