# What a lookup waits for

On 45 machines at the peak rate, a get took 25 ms at the median and 103 ms at p99. The coordinators' histograms showed
two waits. A follower's ReadIndex took two round trips of 7 ms: to the leader, and the leader's heartbeat round. Then the
lookup waited for `Apply`, late in the run for up to 256 ms, although hardly any of those commands wrote its key.

## Options

| option | round trips per lookup | verdict |
|---|---|---|
| etcd/raft's ReadIndex | 3 on a follower, 2 on the leader | the starting point |
| all lookups on the leader | 2 | the leader is already the busiest machine (lookup-routing.md) |
| the follower asks the leader and the voters at once | 2 | chosen |
| a quorum read of the voters' last log indexes | 2, plus a commit | the read would wait for uncommitted entries |
| the gateway confirms the leader itself, and validates cached rows with a feed of changed keys | 1 | designed, not built: R8 requires a lookup per get and forbids a metadata cache in a gateway |
| leader lease | 1 or 2 | R8 forbids it, because it trusts clocks |

For the second wait, each committed command now reports the key that it can write, before `Apply` reaches it. Scanning
entries when they are appended would have been earlier, but needs handling of truncation. Putting the key's hash into
`Commit` would have made safety depend on a hint. A table of recent `Prepare`s needs neither, and a `Commit` that misses
the table, like any command that is not listed, makes all lookups wait.

Wrong guess: without read heartbeats the leader's limit on probes looked unnecessary. Removing it multiplied the bytes
sent after a partition by the number of queued heartbeats, so it stays.

## One machine

4 KB, open loop, 3 s, three alternating runs. Each row includes the previous ones. Times are in ms.

| | S3 at 70,000 ops/s: get p50 | Go client at 205,000 ops/s: get p50 | get p99 | coordinator cores |
|---|---|---|---|---|
| before | 4.8; 4.0; 3.7 | 14.6; 12.0; 10.9 | 60; 51; 49 | 4.0 |
| one round trip | 4.0; 3.3; 3.0 | 11.8; 9.6; 9.4 | 61; 49; 51 | 4.0 |
| no wait for other keys | 3.7; 2.8; 2.7 | 12.3; 9.2; 9.3 | 72; 40; 51 | 4.0 |
| no write pacing between coordinators | 2.8; 3.0; 2.9 | 6.1; 5.9; 5.9 | 46; 61; 49 | 4.7 |

The last row was measured with the leader's calls to volumes unpaced too; those are still paced. The p99 did not move,
so on one machine it is set elsewhere.

## 45 machines

Ten minutes at the peak rate had a get p50 of 14 ms and p99 of 51 ms, against 25 and 103 ms. That run includes the faster
`Apply` and the cheaper gateway, so it does not isolate these changes. A follower's round now takes 5.6 ms on average, and
the wait for `Apply` 0.3 ms. Single runs of 15 s tried two more settings, and neither was kept:

| | get p50 | get p99 | put p99 |
|---|---|---|---|
| defaults | 13.4 | 30.1 | 70 |
| write pause of at most 0.9 ms | 14.8 | 32.6 | 195 |
| 2 GiB of collector headroom on coordinators | 13.6 | 29.4 | 65 |

The p99 doubles after four minutes, about when the store outgrows the block cache. More headroom or cache might help only
then, which a 15 s run cannot show.

## A bug that the review found

A repair copy of an upload's chunk names no object key, so its `Commit` got the scope of the empty key, and a lookup could
return a replica that had just been replaced. Such a `Commit` now makes all lookups wait. The randomized test had missed it
because its copies carried the key. A later review found that repair's copies carry it too (design-review-control-plane.md).
