# Measurement runs

These records hold every run behind [docs/performance.md](../../docs/performance.md), with the commits, the targets
and the misses. They describe the code at the time of each run.

| Record | Content |
|---|---|
| [one-machine](one-machine.md) | throughput and CPU time against the first release, SeaweedFS, MinIO, Garage and the roofline |
| [separate-machines](separate-machines.md) | the peak, saturation, scaling and faults with 300 volumes |
| [separate-machines-encrypted](separate-machines-encrypted.md) | the same with encryption and three runs each |
| [cells-on-separate-machines](cells-on-separate-machines.md) | growth with 1 to 4 cells, 410,000 operations per second, and histories through power losses |
| [scale](scale.md) | a full cell with its scans and drops, the cost of a coordinator, 3 billion keys, repair, aged disks and flapping volumes |
| [failures](failures.md) | recovery times after each kind of fault |
| [failover](failover.md) | the slowest requests when the leader or a volume stops at 80% of the capacity, or a zone at 60% |
| [sick-nodes](sick-nodes.md) | slow disks and faulty links |
| [overload](overload.md) | excess load, floods and slow clients |
| [videos-and-mirror](videos-and-mirror.md) | large transfers, listings and the mirror's lag |
| [features](features.md) | versions, the feed, the mirror, public reads, tags and expiry, and their cost for other buckets |
| [notifications](notifications.md) | their lag and their cost at 25,000 puts per second |
| [hand-offs](hand-offs.md) | the CPU time of a get after direct writes, inline reads and the round window |
| [cost-of-the-fixes](cost-of-the-fixes.md) | gets and puts against the second release |
| [cells](cells.md) | CPU time and throughput with 1 to 16 cells, on real volumes and on up to 3,008 stubs |
| [capacity](capacity.md) | the basis of each estimate in [docs/capacity.md](../../docs/capacity.md), and the model of free space |

[data](data) has the CSV files behind the records' plots.
