# Prototypes for cheaper gets

**Everything here is a prototype that was measured against 33daf671.** Their code is not in the repository.

## Problem and method

A photo from a volume's memory cost 620 to 900 µs of CPU time, while nginx serves one for 277 µs in one hop on the same cores.

The runs used 10 cores of a shared Zen 5 virtual machine with a load average of 10 to 340, and loopback. One build varied by up to 15% in CPU time.
Variants alternated on fresh clusters with 3 gateways and 6 volumes, and a cell lists single runs.

| workload | load |
|---|---|
| photo, https | 2,000 photos from the volumes' memory, in a closed loop of 64. The generator limited https. |
| photo-open | the same at 6,000/s, about 60% of the capacity |
| disk | the same at 2,500/s from the disk |
| small, small-open | 20,000 keys of 4 KB without a gateway cache, in a closed loop of 256 and at 18,000/s |
| puts | photos at 900/s |

## Floor

| operation | µs |
|---|---|
| copy of 400 KB from the cache; from DRAM | 4 to 7; 13 to 20 |
| TCP send of 400 KB from the cache; from DRAM; with vmsplice | 63 to 83; 89 to 116; 52 to 77 |
| TCP receive of 400 KB | 40 to 60 |
| AES-256-GCM of 400 KB: standard library; vector assembly | 122 to 140; 42 to 44 |
| the same for 4 KB, with key expansion | 1.9 to 2.1; 0.55 to 0.77 |
| empty system call | 0.2 |
| small send; receive, without a wake-up | 4.0 to 4.7; 3.5 to 4.3 |
| the same with io_uring in batches of 32 | 3.7 to 4.6; 3.4 to 4.3 |
| small send and receive with a sleep and a wake-up | 29 to 32 |
| nginx, one hop, on these cores (one run): 400 KB; 4 KB | 277; 43 |

io_uring cannot help, because entering the kernel is only 5% of a small send. A sleep with its wake-up costs about 22 µs, and a get has 2 to 15
context switches. These floors are computed with the vector cipher:

| computed floor | sum | µs |
|---|---|---|
| 400 KB, two hops | vmsplice 68, receive 57, cipher 43, send 74, 7 small calls 28, SigV4 and lookup 10 | 280, or 370 with the standard cipher |
| 400 KB, one hop | copy 17, cipher 43, send 74, 5 small calls 20, SigV4 and lookup 10 | 165 |
| 4 KB | 10 small calls 42, cipher and TLS 4, pread 2, SigV4 and lookup 8 | 55, or about 25 in batches of 8 |

## Profile

The table has µs per get for all servers, from one run each under `perf`. No function stands out in "other Go code". It grows with the size and at low rates,
which suggests cold caches. The machine had no hardware counters to prove that.

| | photo | photo-open | disk | small |
|---|---|---|---|---|
| page faults | 1.9 | 5.8 | 13.1 | 1.6 |
| kernel copy | 55.5 | 55.5 | 71.9 | 2.4 |
| wake-up of another thread | 17.4 | 39.3 | 102.2 | 7.3 |
| kernel scheduler | 13.6 | 24.9 | 49.2 | 6.4 |
| disk I/O calls | 1.3 | 1.3 | 73.2 | 2.4 |
| send, with loopback delivery | 203.7 | 260.9 | 375.4 | 35.3 |
| receive | 35.5 | 45.5 | 59.6 | 7.8 |
| epoll, futex, nanosleep | 18.3 | 32.8 | 75.5 | 6.2 |
| other kernel | 7.3 | 10.1 | 14.9 | 2.6 |
| TLS between nodes or to clients | 37.4 | 50.6 | 89.4 | 15.2 |
| chunk cipher | 133.1 | 131.1 | 149.2 | 5.0 |
| allocation and GC | 14.6 | 20.2 | 35.4 | 7.5 |
| Go scheduler | 32.0 | 52.4 | 119.6 | 13.6 |
| select, timers, clock | 21.9 | 29.4 | 47.2 | 14.4 |
| SigV4 | 5.2 | 6.3 | 12.1 | 3.0 |
| memmove | 2.9 | 3.9 | 4.9 | 1.4 |
| other Go code | 123.9 | 160.6 | 293.4 | 59.6 |
| total | 726 | 931 | 1,587 | 192 |
| context switches | 3.4 | 7.1 | 15.2 | 1.7 |

## Options

- **Window:** a read round that follows one with several lookups starts after 4 ms, so that more gets share it.
- **GCM:** [vector assembly](vector-gcm.md), which was rejected.
- **Local replica:** the gateway had all ciphertext in memory, as if it ran beside the replica. This is an upper bound.
- **vmsplice to the client** instead of a copy.

The corrected gain divides each run by the generator's CPU time per request, which follows the machine's speed. It probably overstates the local
replica in the open loop. The columns after it are means.

| workload | variant | all servers, µs | gain | gain, corrected | gateway | volume | coordinator | context switches | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| photo | 33daf671 | 617; 703; 632 |  |  | 428 | 147 | 75 | 3.4 | 5.8 | 24.5 |
| photo | GCM | 525; 570; 614 | 1.14 | 1.11 | 346 | 150 | 74 | 3.4 | 5.0 | 22.4 |
| photo | vmsplice to the client | 635; 649; 747 | 0.96 | 0.98 | 437 | 158 | 81 | 3.5 | 6.0 | 27.7 |
| photo | local replica | 448; 471; 489 | 1.39 | 1.37 | 384 | 3 | 82 | 1.9 | 4.1 | 25.5 |
| photo | window+GCM+local replica+vmsplice | 292; 317; 296 | 2.16 | 2.18 | 258 | 2 | 42 | 1.0 | 4.7 | 11.3 |
| photo-open | 33daf671 | 897; 886; 768 |  |  | 533 | 159 | 158 | 8.8 | 1.4 | 7.1 |
| photo-open | GCM | 871; 811; 743 | 1.05 | 1.07 | 475 | 166 | 168 | 8.9 | 1.4 | 5.6 |
| photo-open | vmsplice to the client | 885; 881; 911 | 0.95 | 1.02 | 552 | 176 | 164 | 7.6 | 2.0 | 10.8 |
| photo-open | local replica | 726; 760; 701 | 1.17 | 1.33 | 531 | 7 | 191 | 5.8 | 1.3 | 7.9 |
| photo-open | window | 687; 780; 695 | 1.18 | 1.28 | 482 | 167 | 72 | 3.6 | 5.3 | 13.7 |
| photo-open | window+GCM | 607; 688; 578 | 1.36 | 1.43 | 393 | 162 | 70 | 3.7 | 4.8 | 10.5 |
| photo-open | window+GCM+local replica+vmsplice | 415; 380; 411 | 2.12 | 2.19 | 327 | 8 | 67 | 2.0 | 4.3 | 9.3 |
| small-open | 33daf671 | 361; 358; 381 |  |  | 180 | 110 | 76 | 5.2 | 1.7 | 11.4 |
| small-open | window | 242; 258; 236 | 1.49 | 1.47 | 141 | 75 | 29 | 2.2 | 5.0 | 9.9 |
| small-open | GCM | 376; 346; 374 | 1.00 | 1.03 | 178 | 113 | 75 | 4.8 | 2.0 | 11.2 |
| photo | 33daf671 | 718; 699; 625 |  |  | 447 | 155 | 79 | 3.3 | 5.8 | 21.9 |
| photo | window | 634; 605; 617 | 1.10 | 1.10 | 425 | 142 | 51 | 2.6 | 6.3 | 16.6 |
| small | 33daf671 | 187; 165; 186 |  |  | 101 | 53 | 26 | 1.7 | 5.9 | 25.2 |
| small | window | 166; 166; 166 | 1.08 | 1.13 | 98 | 49 | 19 | 1.3 | 6.5 | 18.0 |
| disk | 33daf671 | 1587; 1531; 1475 |  |  | 831 | 402 | 298 | 15.4 | 2.4 | 7.4 |
| disk | window+GCM | 1282; 1068; 1280 | 1.27 | 1.21 | 639 | 370 | 201 | 12.1 | 4.1 | 9.3 |
| https | 33daf671 | 863; 877; 882 |  |  | 624 | 159 | 92 | 4.5 | 7.8 | 26.0 |
| https | GCM | 871; 799; 824 | 1.05 | 1.07 | 561 | 165 | 106 | 4.6 | 7.8 | 24.3 |
| https | GCM, also for TLS | 811; 779; 741 | 1.12 | 1.15 | 489 | 166 | 121 | 5.3 | 7.7 | 23.8 |
| puts | 33daf671 | 7243; 6659; 7960 |  |  | 2244 | 3459 | 1584 | 60.9 | 13.1 | 56.2 |
| puts | GCM | 7152; 7065; 7008 | 1.03 | 1.06 | 2017 | 3479 | 1579 | 59.6 | 13.5 | 65.5 |

## Conclusions

- The window adds 3 to 4 ms to the median in open loops, and lowers the p99 in closed ones. An earlier trial with 1 ms was probably too short to gather enough
  gets. With 300 volumes, the reads of a window will rarely share a connection, so only the coordinators' gain and part of the gateway's would remain.
- The local replica omits the redirect, whose estimated 100 to 150 µs are most of the gain. It pays only if the load balancer can select the machine. It
  would halve the bytes on the network, but put data keys on the storage machines.
- vmsplice gained nothing. The copy takes 18 µs, and pinning the pages costs as much. `MSG_ZEROCOPY` needs a real network interface, and was not measured.
- `--max-cores 1` gave 638 instead of 726 µs for photos, and 180 instead of 192 for 4 KB. Those are single runs, of which only the slower ran under `perf`.
  An event loop of our own was not built.
