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
