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

## Origin reads on 55 machines

**One set of keys.** Writing 25.5 million keys took 8.5 minutes, so every run reads the same ones: `--key-set` derives them
from a name. They were written at cluster version 0, which let the first release run on the same data before the raise. The
two releases could therefore not alternate.

**The echo collapsed.** Its servers called each other over HTTP, with a connection per call. At 41,000 calls/s per server
they ran out of descriptors. They now share one connection per pair, as nodes do. The run before the peak was lost to this.

**Background work after a restart.** A volume scrubs quickly after a start, here 950 uncached reads a second and 28% of its
CPU time. With the recount and the registrations that follow a raise, the get p99 at the peak was 126 ms instead of 46. The
first release's runs and the saturation of 336,000 ops/s were made within 2 minutes of a restart.

**The volume machines are the busiest.** A stage of 1 KB costs about 0.5 ms of CPU time there, mostly in the kernel, because
390 stages a second per volume rarely share a sync. More volume machines would be needed to find the coordinators' limit.

**A restart found its port in use,** three times. Waiting until every thread of the killed process is a zombie did not cure
it, so the script now waits until it can bind the port. That has not run on separate machines.

**Unexplained.** Single calls of `Apply` took 110 to 310 ms to commit, mostly in a coordinator's first minute and later about
once a minute in the group. The first use of a new memtable's memory is the suspect.

## Several cells

**Questions.** These need separate machines, because cells on one machine share its cores and disk:

1. Does the throughput of origin reads of 1 KB grow with 1, 2 and 4 cells, to at least 85% of linear?
2. Does one namespace sustain 410,000 operations per second for 5 minutes without an error, while one cell's leader is killed?
3. Do slot moves, conversions and the loss of a zone leave a valid history across real links and power losses?

**What one machine left open.** With 32 cores, four cells reached 70% of linear for gets, and so did four independent clusters: the machine
was the limit, so it cannot say what the cells cost. It serves under half of 410,000 operations per second. Its power losses and links are simulated.

**The smallest clusters.** Question 3 takes 13 small machines: 2 cells of 3 coordinators and 3 volume machines in 3 zones, and a gateway.
Question 1 takes 4 equal groups of machines. Their processors can differ by a factor of 2, so the same groups run as 4 clusters of 1 cell, 2 of
2 cells and 1 of 4, and the sums are compared. The result gives the size for question 2. [The runs](runs/cells-on-separate-machines.md) have the answers.

**The manifest.** `cell add` writes cluster IDs to its manifest, and coordinators with an ID form no new cluster. `form-cells` therefore
gives it a copy, so that one configuration serves repeated wipes. Gateways keep the original and discover the other cells.

**Selecting the leader to kill.** Each coordinator checks whether it leads 1 s before the kill. With a check at the kill itself, a machine with a
late clock could find that it has just become the successor, and the run would lose two of three voters.

**A history without conversions passes.** In the first rehearsal, 6 volumes in 3 zones allowed no stripe, and `historycheck` passed.
`cell-history` now checks the shape first, and fails unless it has seen a stripe. With 9 volumes per cell it passed with 36,541 operations,
6 moves, up to 275 stripes and one zone killed for 15 s. That was one run on loopback addresses, and answers none of the questions.
