# Sequential or overlapped prepare

A put waits for three syncs: `Prepare`, the staged replicas and `Commit`. R6 allows staging while `Prepare` replicates.
The sequential form is in every commit before da2a141.

| S3, 4 KB | put p50 at 20,000 ops/s, ms | put p99, ms | closed loop, ops/s |
|---|---|---|---|
| sequential | 9.9; 8.7; 8.3 | 16; 14; 12 | 62,216; 84,000; 86,633 |
| overlapped | 7.5; 6.2; 6.1 | 13; 10; 10 | 74,675; 84,240; 85,805 |

The first round ran on a cold machine. Overlapping saves 28% of a put's latency and does not change throughput, so it is
kept. Its cost is that a lost `Prepare` leaves staged bytes, which `Resolve` frees.
