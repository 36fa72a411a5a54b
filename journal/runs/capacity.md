# The basis of the capacity estimates

This page sizes Zalvora's deployment: 3 billion objects of 400 KB, and a peak of 25,000 puts/s and 180,000 gets/s. Every
size is **extrapolated** from the costs in [one-machine.md](one-machine.md), [separate-machines.md](separate-machines.md)
and [scale.md](scale.md).

| role | measured cost | need at the peak | deployment |
|---|---|---|---|
| gateway | 0.9 ms of CPU per operation of the 400 KB mix; more if the cache hits less often | 185 cores; 72 GB/s to users and 30 GB/s to volumes | 20 machines with 32 cores, 32 GiB and 100 Gbit/s |
| volume | 0.45 ms of CPU per operation; 3.03 bytes written per payload byte; 1.5 GiB at 30 million replicas | 92 cores; per volume 12 TB, 100 MB/s of writes and up to 240 MB/s of reads | 300 SSDs of 16 TB, each with 1 core and 3 GiB plus the read cache and page cache; for example 30 machines with 100 Gbit/s |
| coordinator | 2.7 cores on the leader and 3 on a follower at the peak, with 35 million keys; 100 bytes per key, and 29 more if encrypted | 300 to 390 GB | 5 machines with 16 to 32 fast cores, 128 GiB and a 2 TB NVMe drive |

| role | resource | need at the peak | basis |
|---|---|---|---|
| coordinator | memory | 5.3 GiB of filters and indexes, for which `--metadata-cache-size` should be 10 GiB or more | measured; the default is 1/8 of the memory, and `zalstore status` warns before it is too small |
| | disk reads | up to 45,000 a second of 4 KiB, and 60,000 with a member down | one per lookup that the page cache misses |
| | disk writes | 112 MB/s, or 10 TB a day at a constant peak, and 200 syncs a second | a scaled model of compaction; 52 MB/s were measured with 35 million keys |
| | network | 28 MB/s of log from the leader, and 7 MB/s more per non-voting member | measured |
| volume | disk | 700 writes, 400 to 540 flushes and 800 reads a second | measured with the first release |
| | file descriptors | about 53,000 | the same; the systemd units allow 524,288 |

- A volume needs flash with fast flushes, such as a drive with power-loss protection. A hard disk cannot do these rates.
- Prefer XFS for volumes. On an ext4 that has been written through once, [stages are slower](scale.md#aged-volumes).
- Keep the round trip between gateways and the other nodes below 1 ms. A get takes two, and a put four.
- A volume with 30 million replicas of 256 bytes opens and serves its first read 2.2 to 2.6 s after a crash, before
  registration.
- A lost 12 TB volume takes 20 minutes to copy at the default `repair-rate` of 32 MiB/s per volume. Under peak load it takes
  29 minutes at the 17,000 replicas/s of [one machine](scale.md#audit-and-repair-under-load), and 80 to 100 minutes at the
  rate of [coordinators with 8 cores](separate-machines.md#the-peak).

## The target of 16 cells

The basis is [a full cell](scale.md#a-cell-of-19-billion-keys) and [16 cells of stub volumes](cells.md#up-to-3008-stub-volumes). Photos were not measured at that size.

| quantity | calculation |
|---|---|
| cells | 30 billion keys at 1.9 billion each. The rate alone would need 3, at 42,800 puts/s each and without slack. |
| gateway cores | 820,000 operations/s at the 0.9 ms above are 740 cores. Sixteen cells add 232 µs per get and 344 µs per put, or 200 cores. |
| gateway machines | 408 GB/s leave them, for users and 3 replicas. On 80 links of 100 Gbit/s that is 41%, as with one cell. |
| connections | 2 per volume were measured, and the limit is 7. With 5,920 more of them, a gateway had 314 MiB more. |
| coordinator cores | A leader used up to 3.4 with one client, whose calls batch well. With 80 gateways, each sends a cell 560 gets/s. At 112 per second, a get cost the coordinators 260 µs, which would be 12 cores per cell. |
| store | 133 bytes per key |
| cache | 3.7 GiB of filters and indexes, in a share of about three quarters |
| disk reads | one per lookup, with 2 of 3 coordinators left |
| disk writes | a quarter of the figure above |
| audit, rebuild, backup | the measured rows per second. The lower time of a rebuild is its limit of 128 MiB/s. |
| repair | at least one scan, and 12 TB at 32 MiB/s on each of 187 volumes. The upper time is that of the earlier runs above. |

## Free space

The model below runs the real placement and planners on 300 disks of 16 TB, in chunks of 10 GB, with 0.1 GB/s of puts and 1
delete per 4 puts. The running cluster has real nodes in one process, and one or two volumes of 16 MiB per rack.

    go test -v ./internal/coordinator/repair -run FullSizeCluster
    go test -v ./test/regressions -run 'TestAddedRack|TestRackWith|TestRackThat'

| event | model | model at 3 GB/s | running cluster |
|---|---|---|---|
| a rack is added to 3, 5 or 15 that are 80% full: fullness at the first refused put | 96.8, 97.8, 98.0% | 96.8, 97.4, 97.5% | 97.7 to 97.9% |
| the same: moved replicas, of those that equalizing would move | 69, 72, 80% | 67, 51, 41% | |
| one of 5 racks has disks of twice the size: fullness at the first refused put | 94.9% | | 95.4% |
| one of 5 racks is lost at 79%, until repair has filled the others, and returns | no refused put | | no refused put |
| the busiest volume's puts against the mean: a new 4th, 6th or 16th rack; one new disk | 1.4, 1.8, 2.2; 2.2 | | |

## The first limit

Gateways and volumes scale by adding machines. Lookups spread over the followers and any non-voting coordinators; 4
followers of 8 cores served 515,000 a second. Writes do not scale: every coordinator applies every command on one goroutine.
Coordinators of 8 cores reached 60,000 puts/s, and the store alone about 125,000. Puts, deletes and repair copies share that
limit.
