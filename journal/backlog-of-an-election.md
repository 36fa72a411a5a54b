# The backlog of an election

## Problem

On 55 machines, killing the leader at the peak rate, 3 s after a follower's return, caused 57,900 refusals. The election took
0.3 s, and the limiter is meant to hold 2 s of backlog. That run did not record who had refused.

The first explanation was that the backlog had exceeded those 2 s. It cannot have: a generator had 4,096 connections, or 0.6 s
of its rate. The tests had missed the real causes because their model had unlimited connections, and served at its full
capacity directly after an election.

## Causes

The model now has a pool of connections, and 60% of the capacity for 3 s after a stall of 1 s. It gets 7,000 requests a second,
or 75 to 78% of the full capacity.

| model | rule that refused | refusals before | with the signal | and the remembered rate |
|---|---|---|---|---|
| unlimited connections | a wait of 0.8 s | 11,614 | 0 | 0 |
| 4,096 connections | A standing queue does not drain, because the rest of the backlog is in the sender. | 9,001 | 0 | 0 |
| the same, and a write queues 6 times | Gets finish and puts fill the pool, beyond the limit of writes. | about 2,320 | 2,276 | 0 |
| lack of CPU | The released burst starts the limit on CPU, with over 2,048 waiters. | 7,021 | 0 | 0 |

A trace on one machine showed that limit on CPU within 0.5 s of an election, with 10,500 waiters.

Two bounds of the coordinators seemed too low as well. They were found by reading, and their gain by themselves is not measured.

| bound | before | problem | now |
|---|---|---|---|
| calls of a server | 65,536 | Half of the bound on lookups, which was meant to hold an election. 0.4 s of lookups could make a coordinator refuse every call. | 262,144 |
| writes in doubt | 32,768 | 1.3 s of the peak, and one refusal begins an overload in its gateway. | 65,536, then 32,768 again |

## Options

| option | verdict |
|---|---|
| Longer horizons for all cases | Not built: every overload would begin with a deeper queue. |
| Infer an election from a stall | Not built: deep queues stall too ([client-admission.md](client-admission.md)). |
| The router reports a new term. For 15 s, only a backlog of 2.5 s begins an overload. | Chosen. Without an election, no decision of the limiter changes. |
| Compute those 2.5 s from the best rate since before the election | Chosen. With the recent rate, writes that complete nothing for 3 s lower their own limit to 64. |
| Retry the coordinators' refusals under a new leader | Not built: 30,000 refused writes would send about 250,000 calls a second. |

The cost is that a real overload in those 15 s delays admitted requests by up to 3.3 s before the refusals begin.

## On 55 machines

No request failed in [four failovers](runs/separate-machines-encrypted.md#failover). The former code was not run on those
machines, so the runs do not show whether the limiter or the bound on calls removed the refusals. In the traced run, at most
3006 requests waited in a limiter. Rate times latency gives up to 88,000 lookups at a new leader, which is above the old bound.

**Raising the writes in doubt was wrong.** A failover needed 12,500. In an overload the leader reached the 65,536, aborted
thousands of writes and lost its leadership, and 5,396 puts got `ServiceUnavailable`. That surge began 13 s after a transfer
of the leadership. With 32,768 again no put did in three runs, but they were limited by lookups and stayed below that bound.

**The higher bound on calls has a cost.** In an overload, a coordinator now queues up to 131,072 lookups, or about 2 s of its
work. 1,391, 30 and 0 gets got `ServiceUnavailable` instead of `SlowDown`. A bound of 65,536 on lookups alone would halve that
queue and still leave room for other calls. It has not been tried.

**Recovery still misses its 5 s.** The follower that returns serves nothing while it applies 60 s of log, so its caches are not
the cause. The other three reach about 215,000 lookups a second, against a load of 180,000.

| observation | what could help |
|---|---|
| They serve about 11% more lookups than there are gets, which is over half of the spare capacity. Most lookups then exceed the hedge delay of at most 120 ms. | No hedge before twice the mean latency of the accepted replies. This was built later. Exempting targets whose probe is overdue left 139 of 2,000 lookups hedged in the test, and without the exemption it is within its limit of 40. It was not measured on those machines. |
| Lookups wait up to 2 s at the leader and 0.3 s at the followers. A repeated lookup counts as pending only at its first target. | Count each attempt at its own target. Not built. |
