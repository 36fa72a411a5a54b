# Lookups on the leader or on every coordinator

Commit ddff8f8 sends every lookup to the leader, and 9e687c4 returns to routing by key hash.

| S3, 4 KB, one machine | get p50 at 20,000 ops/s, ms | coordinator cores there | closed loop, ops/s |
|---|---|---|---|
| by key hash | 2.6; 2.4; 2.3 | 4.8; 5.0; 4.9 | 62,216 (cold machine); 84,000; 86,633 |
| leader | 2.0; 1.9; 2.0 | 4.3; 4.3; 4.2 | 77,323; 85,019; 83,333 |

The leader saves a round trip, 0.4 ms on loopback, at equal throughput. Routing by hash is kept for large clusters: at the
peak rate the leader of 5 was already the busiest machine, with 18 to 33% idle time, while it served a fifth of the
lookups. Routing by hash also divides the cached rows among the coordinators. The leader form was not run at that size.
