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
while gets were refused. Writes are therefore now also refused whenever gets are.

With 400 KB puts alone, the leader's limit on bytes in flight acts first. One run gave 301 puts/s at twice the load
against 310 in a closed loop, but with a median latency of 2.7 s, and most of them completed in the last second.

## Through S3

`BenchmarkOverload`, with the cluster on 4 cores of a busy machine. The peaks were 5,900 to 8,400 ops/s at 4 KB and 1,300
to 1,400 at 400 KB. Each row adds to the one before and is a single run, not alternated, so only large differences mean
anything. The first three rows offered twice the peak for 8 s, the others for 14 s. Changes that share a row were not
measured apart.

| Step | 4 KB: goodput; put latency | 400 KB: the same |
|---|---|---|
| The limiter above | 94%; p99 14 s; no get refused | not run |
| One limit for reads and writes, a 128 MiB staging window, a fixed `SlowDown` document | 111%; p99 12 s; nothing refused | not run |
| Overload after 1 s above 2,048 requests and 1.2 s | 80%; p99 13 s; first refusal after 10 s | void: the peak was disturbed |
| Instead, after 4 s above 2,048 requests and 0.2 s | 90%; at most 8 s | 58%; at most 17 s |
| Both rules, and downloads count while they wait for a block | 69%; at most 18 s | 64%; at most 21 s |
| No scale search while draining; stalled writes do not hide reads; a node that replies is not paused | not run | 103%; at most 10 s |
| The same on an idle machine | 123%; at most 4.3 s | 103%; at most 7.4 s |

A closed loop of 2,048 connections had no refusal at either size (measured before the last step).

What was wrong:

- **A backlog of 1.2 s is rarely reached.** It takes more connections than a gateway has, and part of it waits for a CPU
  before it is counted. What separates an overload from an election is how long the backlog stands.
- **A saturated gateway took every node for paused,** because its probes were late in its own queues. Hedges then bypassed
  their budget: 17,471 during one overload, more than the gets served.
- **Samples in which no write completed were ignored** as a fault. Deep queues starve writes too, so this postponed the
  first refusal to 11 s. Now only the writes are left out of such a sample.
- **A fixed short horizon never recovers** if the idle latency exceeds it, since the limit lowers the throughput from which it
  is computed. The limit therefore doubles and halves by turns and keeps the direction that the throughput follows. Judging
  a step by the very next sample failed in a model with 300 ms of latency, and the noise of a draining backlog appears to
  have doubled the limit until nothing was refused.

Retrying a `Begin` that the leader refuses was rejected in favour of the window, without a trial: retries are served in
random order, so some would time out in a closed loop.

Open: at 4 KB the answers, refusals included, stay behind the offered rate. Refusing before the signature check, and
counting runnable goroutines as backlog, have not been tried. Goroutine dumps also show up to 3,700 goroutines queued on
the mutexes of the RPC connections.

## Recovery

After twice the load at 4 KB, the last answer came 3.7 s late, and the p99 limits held 2 s after that. Most of the first
figure was the generator's: its 12,000 connections were all in use, it had fallen seconds behind its schedule, and it
went on sending at full speed. The benchmark now drops that backlog, a third of the requests, and lowers the load in one
step. The last answer then comes after 0.43, 0.65 and 0.46 s, which is the time to serve 12,000 requests. The limiter did
not change. In three of six runs the limits still did not hold in the third second, for a reason that is not known.

A gateway that is short of CPU refused nothing in those runs. Its queue is in the sockets, where the limiter cannot count
it. Refusing there was not built: in a profile, reading, authenticating and answering are about 45% of a request's CPU time,
so answering twice the capacity on time would leave a goodput of (1 - 2 x 0.45) / (1 - 0.45), or 18%.
