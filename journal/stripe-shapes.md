# The shapes of stripes

Replicas survive two racks, so stripes should too, with the least space. These figures are **simulated** for 300 full volumes, if 1% of disks, 0.5% of machines and 0.1% of racks are destroyed in a year.
Those rates are assumptions.

| Probability of any loss in a year | Disks only | 6 racks | 10 racks | 15 racks | Hours to repair one of 6 racks |
|---|---|---|---|---|---|
| Replicas | 5e-7 | 6e-6 | 5e-6 | 4e-6 | 24 |
| 4+2 | 1e-5 | 1e-4 | 1e-4 | 1e-4 | 74 |
| 7+3 | 4e-10 | 4e-5 | 6e-8 | 4e-8 | 128 |
| 8+3 | 6e-10 | 7e-5 | 5e-6 | 7e-8 | 145 |
| 8+4 | 2e-14 | 4e-6 | 2e-7 | 6e-12 | 145 |

No fixed shape is right: 4+2 is always worse than replicas, and 8+3 is until each fragment has its own rack. Even 8+4 on 6 racks loses 23 times as many chunks on average, because its rare losses are large.

## Choice

The number of failure domains gives a limit on the fragments in one domain: m with 2 domains, m − 1 with 3 to 5, and m / 2 with more. The leader takes the lowest overhead with k from 3 to 8 and m of 3 or 4 that
fits this limit and leaves one volume to spare for repair. Below 8 volumes m may be 2, so that a local cluster has stripes. There is no setting.

A zone is a failure domain, and not a level above racks. Otherwise 11 racks in 3 zones would get 8+3, and the loss of a zone with 4 racks would make every stripe unreadable.

## What the first design missed

- **The limit can become infeasible.** It is defined for today's domains, but a stripe keeps its shape after domains are removed. Repair would have tried forever to separate such a stripe, and `status` would never have been
  healthy. Separation now uses the lowest limit that the volumes allow for that shape. A change of that limit starts a recount.
- **A lost volume must stay removable.** A drain is refused if the widest stripe would no longer fit. A lost volume is exempt, because it already holds nothing.
- **Data fragments get all the reads.** The ranking favours volumes with free space, so the indexes are shuffled for each chunk.
