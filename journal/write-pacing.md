# Packets at the leader

At 205,000 ops/s on 45 machines the median get took 37 to 74 ms, while no machine was out of CPU. The leader sent and
received about 160,000 TCP segments a second each, and its network tunnel used 87% of a core. Batching only during a
write in progress, without timers, was the wrong guess: a write returns so quickly that it gathers almost nothing.

Three changes: the leader sends at most 32 outcome batches per tick instead of 300; a busy connection pauses after a
small write; and ReadIndex rounds overlap.

| 45 machines, 7 s runs | get p50, ms | get p99, ms | put p99, ms |
|---|---|---|---|
| none | 57; 46 | 116; 135 | 199; 127 |
| batch limit and 1 ms pause (one run) | 36 | 108 | 126 |
| and overlapped rounds (one run) | 24 | 62 | 87 |
| the same, with later changes to the collector and `Apply` | 20; 24; 22 | 39; 54; 44 | 68; 63; 61 |
| 2 ms pause | 18; 19; 19 | 30; 34; 42 | 51; 53; 51 |
| 1 ms pause, 3 coordinators instead of 5 | 20; 27; 24 | 41; 109; 54 | 53; 83; 65 |

The run with only the batch limit failed to start, so its own gain is unknown.

| one machine, 4 KB, 1,024 in flight | ops/s | ops per server core-second | get p99, ms |
|---|---|---|---|
| no pause | 86,456; 90,252; 93,948 | 4,584; 4,706; 4,858 | 37; 33; 28 |
| 1 ms pause | 85,375; 94,693; 96,278 | 5,013; 5,376; 5,447 | 31; 29; 30 |
| 2 ms pause | 83,178; 86,158; 89,080 | 5,079; 5,208; 5,353 | 25; 23; 22 |
| 1 ms pause, one round at a time | 92,492; 92,572; 97,048 | 5,327; 5,245; 5,504 | 30; 27; 24 |

A fixed pause would limit one sequential caller to 500 calls/s. The pause is therefore 10 µs per call in progress in the
process, from 96 calls up to 2 ms. Pacing only ReadIndex rounds and proposals gained 1% in one run.

Ten minutes at that rate had a get p99 of 103 ms. What remains: a follower's ReadIndex takes two round trips, 14 ms here,
and the leader's reads waited up to 256 ms for `Apply` late in the run. [read-index.md](read-index.md) removes both waits.
