# Go runtime settings of a node

All figures are from a 32-core machine with other work on it (load average 20 to 60), so CPU times are rough.

## Cores per volume in a large local cluster

**Problem.** 300 idle volumes and 5 coordinators must stay under 2 cores and 12 GiB. They used 2.1 to 2.3 cores for
3,000 heartbeats a second. Each process sizes its scheduler for the whole machine.

| Setting | Idle cores, per 10 s sample | Sum of RSS after 15 s | Sum of PSS |
|---|---|---|---|
| default | 2.29, 2.07, 2.16, 2.26 | 10.8, 10.9 GiB | 2.3, 2.2 GiB |
| volumes limited to 2 cores | 1.91, 1.72, 1.78 | 10.6 GiB | 1.9 GiB |
| all nodes limited to 2 | 1.66 | 10.3 GiB | 1.6 GiB |
| all nodes limited to 1 | 1.48 | 10.2 GiB | 1.5 GiB |

**Choice.** `dev` passes `--max-cores=2` to volumes when they outnumber the cores and are more than 24. Limiting the
coordinators too would cap the cluster's throughput. The settings were not alternated. Start-up took 2.1 to 2.5 s in
every case.

The margins are thin. The coordinators spend 0.8 to 1.0 cores on heartbeats. Summed RSS counts the shared executable 306
times, and with the default setting it grew to 11.9 GiB within two minutes.

## Garbage collection

**Problem.** A node with a small heap collects whenever a few megabytes of garbage have accumulated.

**Options.** A higher `GOGC` multiplies large heaps too, such as a full volume's index. `GOMEMLIMIT` with `GOGC=off`
needs a per-machine figure and always uses all of it. An untouched allocation adds a constant to the heap target, which
matters only while the heap is small. `--gc-headroom` is that allocation: 64 MiB, or 16 MiB for a volume.

Three alternating runs of 5 s at 5,000 operations/s with 4 KB objects, summed per role:

| Role | Collections without, with | CPU seconds without | CPU seconds with | RSS in MiB without, with |
|---|---|---|---|---|
| 3 coordinators | 14 to 15, 7 | 22.4, 18.5, 16.2 | 21.1, 16.7, 16.3 | 269 to 283, 345 to 390 |
| 6 volumes | 37, 6 to 7 | 7.6, 7.9, 7.2 | 7.8, 7.0, 7.2 | 253 to 258, 233 to 237 |
| gateway | 29 to 31, 4 | 12.3, 12.0, 10.9 | 12.8, 10.8, 11.6 | 105 to 108, 157 to 162 |

**Wrong guess.** Fewer collections were expected to save CPU time, but at this rate any saving is below the noise. The
headroom stays because its cost is bounded and the number of collections grows with the request rate. Its effect at
peak load is not measured.

## Later: cores for every local node, and huge pages

On a saturated 8-core machine a gateway needed 75 µs per 4 KB request, and on 32 cores 150 µs: 12 processes that each
assume the whole machine keep waking idle threads. `dev` now gives each role half of the cores, divided among its nodes.

| 4 KB closed loop, 1,024 in flight | ops/s | ops per server core-second |
|---|---|---|
| all cores for every node | 100,223; 100,866; 100,343 | 4,643; 4,657; 4,608 |
| shared cores (kept) | 85,375; 94,693; 96,278 | 5,013; 5,376; 5,447 |
| and huge pages for the heap (kept for gateways and coordinators) | 90,493; 99,163; 101,375 | 5,297; 5,743; 5,820 |
| shared cores, each node pinned to its own | 104,081; 105,687; 100,582 | 6,097; 6,133; 5,805 |

Pinning was not kept: two local clusters would collide, and the other stores are not pinned. The gateways' headroom has
since changed ([gateway-garbage-collection.md](gateway-garbage-collection.md)).

## Headroom that was resident

A test of a gateway's memory sometimes saw it grow by 298 MiB instead of about 100. The first guess was a change to the
write path. But an idle gateway of the first release had over 200 MiB resident in 3 of 150 starts. The runtime clears a
whole allocation if any of its pages has been used before, so the headroom was not always untouched. With
`MADV_DONTNEED` after each allocation, that happened in 0 of 450 starts.
