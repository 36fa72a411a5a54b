# Repeatable runs on separate machines

**Problem.** The first runs on 45 machines had no script in the repository, and their
final checks did not finish. `scripts/measure-machines` now makes them. The figures below are single runs on
10 virtual machines with 4 or 8 cores.

**Start time.** Rounding each machine's clock up to a boundary disagrees whenever the commands arrive on both sides of
one, so it was not built. Each machine instead puts its arrival time into the cluster under test, and all start 4 s after
the last arrival. The machines then time their own faults.

**Why the checks did not finish.**

| check | cause | change | result |
|---|---|---|---|
| read-back | 64 requests in flight for 490,000 keys per generator | 512 in flight | 79,000 keys per generator in under 5 s |
| history | It waited for a healthy cluster while the old leader still lagged, and would then have run `fsck` twice over all keys. | `-skip-end-state` | ends about 3 s after the load |
| `fsck` | one process, a serial listing and 256 lookups in flight | each gateway machine checks some prefixes and failure domains | 280,000 keys on 3 machines in 22 s |
| | Wrong guess: checking the prefixes in turn. A prefix of one page left 32 lookups in flight. | pages of different prefixes overlap | 6 s |

**What the network costs.** TCP echo of 100 bytes for 2 s to a server with 8 cores. The tunnel's CPU time is the server's.

| clients | round trips/s | p50, p99 (ms) | tunnel, cores |
|---|---|---|---|
| 1 | 1,000 | 3.1, 5.2 | 0.3 |
| 1 | 20,000 | 3.3, 7.8 | 0.8 |
| 1 | 49,000 | 4.4, 11 | 1.0 |
| 1 | 86,000, closed loop | 9.3, 41 | 1.1 |
| 9 | 5,000 | 4.8, 12 | 1.0 |
| 9 | 20,000 | 4.2, 8.2 | 1.5 |
| 9 | 50,000 | 5.9, 12 | 1.8 |
| 9 | 72,000, closed loop | 15, 327 | 1.8 |

With five disjoint pairs at once, one pair still reached 73,000, so the limit is per machine. Messages of 56 KB reached
only 30 MB/s each way between two machines, which is close to the 23 MB/s at which the old leader copied its checkpoint.

**Gateway machines need more than 4 cores.** At 10,260 ops/s such a machine was 70% busy. One of three twice fell seconds
behind, with its generator at 2 cores and 60% of the machine's time in the kernel. The suspect is `connect` searching for a
free port, so the generator now uses the loopback address, where Linux reuses ports in `TIME_WAIT`. That is unconfirmed.
