# Runs of the notification benchmark

One machine with 32 cores runs 3 coordinators, 6 volumes and 4 gateways with 4 cores each, on a tmpfs. An open loop sends 25,000 puts of new keys per second
through S3, of 1 KB on average, for 10 s. The consumer verifies and decodes every message, and every key had its event in every run. The host was
contended: its virtual CPUs waited for about half as long as they ran.

    TMPDIR=/dev/shm go test ./test/benchmarks -run NONE -benchtime 1x -bench Notifications -rate 25000 -size 1000 -gateways 4 -max-cores 4

*Before* is the parent of the commit that added notifications, with `-executable`. It alternated with the other three. CPU is that of all coordinators.

## The load in the consumer's process

| Case | Puts/s | Put p50, ms | Put p99, ms | CPU per put, µs |
|---|---|---|---|---|
| Before | 24,732; 24,832; 25,022 | 223; 41; 27 | 1,147; 87; 44 | 158; 136; 137 |
| No rules | 24,881; 24,776; 24,981 | 38; 36; 27 | 170; 69; 45 | 140; 137; 138 |
| A live consumer | 24,749; 24,852; 24,870 | 44; 37; 26 | 237; 177; 270 | 161; 162; 163 |
| A dead consumer | 24,832; 24,921; 24,917 | 53; 33; 21 | 124; 71; 40 | 153; 157; 158 |

The lag had a p50 of 207, 73 and 52 ms, a p99 of 436, 458 and 576 ms, and a maximum of 466, 525 and 617 ms. It includes the first assignment of the cursor.
The revived consumer received 44,354, 42,514 and 45,143 events per second. An event took 155 bytes of the feed.

## The load in its own process

The benchmark now runs the load as `zalstore bench`, to tell whether the consumer's garbage collections caused the higher p99. That was run only at 2,000 puts per second, for 8 s,
with all nodes on 3 cores and the disk of a busy machine. The runs vary too much to answer the question, and those with a dead consumer were slower than those without rules.

| Case | Put p50, ms | Put p99, ms | Lag p99, ms |
|---|---|---|---|
| No rules | 23; 24; 25 | 127; 60; 63 | |
| A live consumer | 30; 369; 31 | 199; 647; 67 | 900; 906; 322 |
| A dead consumer | 31; 52; 31 | 307; 627; 87 | |
