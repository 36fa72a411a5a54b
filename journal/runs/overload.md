# Overload, floods and slow clients

## Measurements

    TMPDIR=/dev/shm go test ./test/benchmarks -run NONE -benchtime 1x -timeout 30m -bench 'Overload|RefusalCost|AccessKeys'
    go test ./test/benchmarks -run NONE -benchtime 1x -bench Flood
    go test -exec 'unshare --net --map-root-user' ./test/benchmarks -run NONE -benchtime 1x -bench NarrowLink

Each figure is one run on a 32-core AMD EPYC VM, with the [common method](failures.md#method). In rows marked *,
the machine ran other work.

### Excess load

A closed loop gives the peak. A multiple of it is offered for 12 s on up to 12,000 connections, and then half of it. A request
that finds no connection within 0.1 s is dropped. Goodput is that of the last 4 s, against the peak's. Recovery is the time
until 3 s have no error, and each p99 within its limit or twice that of half the peak before the overload.

| Bottleneck | Peak, ops/s | Load; dropped | Goodput of gets; of puts | Slowest refusal | Recovery |
|---|---|---|---|---|---|
| target | | 2x, 10x | 90%, 75% | 1 s | 3 s |
| volumes, 400 KB * | 671 | 2x; 0% | 180%; 90% | 0.80 s | 1 s |
| | 814 | 10x; 0% | 123%; 81% | 0.86 s | **over 3 s** |
| leader, 4 KB * | 3,382 | 2x; 0% | 186%; 162% | 0.90 s | 1 s |
| | 4,063 | 10x; 17% | 808%; 202% | 0.91 s | 2 s |
| link, 400 KB puts | 83 | 2x; 0% | 116% for puts | 0.29 s | **4 s** |
| link, 400 KB mix | 236 | 2x; 0% | 106%; 99% | **1.7 s** | **over 3 s** |
| gateway's CPU, 4 KB | 18,162 | 2x; 57% | 82%; 80% | none refused | 3 s |
| gateway's CPU, 400 KB | 3,141 | 2x; 7% | 55%; 41% | 3.8 s | over 3 s |

No run had another error than `SlowDown` or a failed `/readyz`. The gateway used at most 1.4 GiB, or 3.2 GiB with 400 KB in its
cache. The targets for goodput do not apply to the last two rows.

- **Volumes:** all six share one core with 2 busy processes, and the gateway has no cache. Gets keep priority there. On an
  otherwise idle machine, where the peak was 1,849, **puts kept only 29%** at 2x while every get was served.
- **Leader:** each of 5 coordinators shares a core with 8 busy processes, and half of the requests are puts. The closed loop
  of 1,024 does not saturate it, so goodput exceeds the peak. On an idle machine, puts kept 81% of a peak of 14,604 at 2x and 85% at
  10x, and recovery took over 3 s and 3 s. Before the overload, the p99 was 44 and 120 ms for gets, and 111 and 281 ms for puts.
- **Link:** 1 Gbit/s in each direction, for the gateway's traffic with clients and volumes. A refused put still sends its body.
- **Gateway:** it has one core. With 12,000 connections the median wait at 4 KB is 0.9 s, just short of a refusal.

Admitted requests are slow in the first seconds of an overload: up to 5 s above, and 8 s on the narrow link or the busy gateway.

| CPU time of a gateway on one core, 12% puts over HTTP | Served | Refused | Ratio | Target |
|---|---|---|---|---|
| 4 KB | 67 µs | 30 µs | **45%** | 40% |
| 400 KB | 309 µs | 34 µs | **11%** | 10% |

### Repetition

d35c05e7 ran three times on an idle machine, but with only 10 cores per cluster, including its generator, and the data on a tmpfs. The peaks therefore differ from those above.
Goodput is that of all 12 s, with that of the last 4 s in parentheses. A recovery of 6 s means that none was seen.

| Bottleneck | Peak, ops/s | Dropped, % | Goodput of gets, % | Of puts, % | Slowest put, s | Slowest refusal, s | Recovery, s |
|---|---|---|---|---|---|---|---|
| volumes, 400 KB, 2x | 2,500; 2,549; 2,648 | 0 | 138 (188); 142 (112); 129 (204) | 77 (77); 71 (74); 81 (128) | 8.5; 4.8; 10.6 | 0.7; 0.9; 0.8 | 3; 1; 6 |
| volumes, 400 KB, 10x | 2,852; 2,737; 2,620 | 2; 18; 17 | 153 (157); 121 (121); 162 (164) | 38 (27); 57 (68); 48 (30) | 16.0; 14.4; 15.9 | 6.5; 4.4; 5.4 | 6; 3; 6 |
| leader, 4 KB, 2x | 10,453; 9,097; 9,259 | 66; 41; 35 | 41 (5); 103 (137); 103 (119) | 31 (0); 78 (53); 97 (101) | 12.7; 5.1; 2.9 | 10.0; 1.0; 1.6 | 6; 2; 6 |
| gateway, 4 KB, 2x | 13,142; 12,526; 16,320 | 50; 49; 60 | 67 (81); 54 (49); 55 (60) | 66 (85); 52 (48); 56 (62) | 4.1; 4.4; 3.5 | 3.4; 3.7; 3.2 | 6; 2; 6 |
| gateway, 400 KB, 2x | 2,443; 2,760; 2,612 | 0 | 156 (192); 131 (117); 148 (171) | 55 (3); 45 (10); 42 (18) | 14.2; 16.2; 15.9 | 8.7; 6.7; 11.7 | 6; 6; 6 |

**The leader's first run had 10,062 errors other than `SlowDown`.** Their messages were not kept, and the cause is unknown. In that scenario the gateway and 6 volumes share 2 cores.
No other run had such an error. The last row is [the cost of letting gets pass puts](../gateway-scheduling.md#the-cost-in-an-overload).

In the same runs, without an error:

| Case | Get p99 of the others before; during, ms | Put p99 |
|---|---|---|
| A flood of 4,000 puts, of which 9,400 to 10,200 per second were served | 5; 183, 214, 198 | 5 to 7; 363, 483, 438 |
| 15,000 stalled downloads | 3 to 4; 8, 3, 3 | 17 to 18; 24, 18, 21 |
| 15,000 stalled uploads | 3 to 4; 6, 4, 9 | 15 to 22; 24, 20, 28 |

### One access key floods

The other key sends 2,000 requests of 4 KB a second, and had no error. The cluster has 16 cores, and each sender 8.

| Flood | Served per second | Get p99 of the other key, before; during | Put p99 | Target |
|---|---|---|---|---|
| 2,000 listings | 255 | 3.9; 4.0 ms | 11; 12 ms | 1.5x |
| 100 bulk deletes of 1,000 keys | 15 | 2.2; 2.8 ms | 6.0; 8.3 ms | 1.5x |
| 100 XML bodies of 8 MB | 3.4 | 2.2; 3.8 ms | 6.3; 13 ms | 1.5x: **missed** |
| 1,000 writers of one object | 2,925 | 2.3; 2.7 ms | 6.3; 8.9 ms | 1.5x |
| 4,000 puts | 28,961 | 2.2; 118 ms | 6.1; 227 ms | 0.5 s |
| 4,000 gets | 73,912 | 2.2; 18 ms | 5.8; 39 ms | 0.5 s |

The first row's baseline was high. Against that of the other rows, it is 1.8 and 2 times.

### Access keys and deleted keys

| Case | Result |
|---|---|
| 10,000 access keys of 1,000 grants * | No request fails while they are created. An idle gateway then uses 1.2% of a core instead of 0.8%, holds 0.9 GiB and starts in 4.3 s. |
| A listing over 10 million just-deleted keys * | A page ends after 20,000 keys, deleted ones included, so it may be empty and truncated. The metadata store took 4 pages of at most 14 ms, because compaction had removed most of them. |

## Slow clients

[docs/client.md](../../docs/client.md#memory) says what a slow transfer holds. These are single runs of `-bench SlowClients -size 400000 -rate 200`
over HTTP on a 32-core VM that ran other work. No request of either kind failed.

| Transfers of 400 KB on one gateway | Get p99 of other photos, before; during | Put p99 | Buffers | Gateway's peak memory, with its cache |
|---|---|---|---|---|
| 15,000 stalled downloads | 10; 11 ms | 25; 50 ms | 128 MiB | 730 MiB |
| 15,000 downloads at 10 KB/s | 7; 9 ms | 15; 28 ms | 127 MiB | 749 MiB |
| 1,500 downloads at 100 KB/s | 9; 7 ms | 22; 16 ms | 136 MiB | 487 MiB |
| 15,000 stalled uploads | 13; 12 ms | 22; 33 ms | 256 MiB | 1,485 MiB |
| 15,000 uploads at 10 KB/s | 10; 14 ms | 21; 16 ms | 256 MiB | 1,285 MiB |
| 1,500 uploads at 100 KB/s | 9; 11 ms | 39; 69 ms | 263 MiB | 1,773 MiB |

The transfers are slow for about 14 s. One in 100 then finishes at full speed, and the others disconnect. On a machine
with no idle core, the last row **misses the limits:** the get p99 was 0.2 to 1.5 s in four runs, without an error.
