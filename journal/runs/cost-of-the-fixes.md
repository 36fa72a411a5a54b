# The cost of the fixes since dc80f07

One otherwise idle virtual machine with 32 AMD EPYC cores ran dc80f07 and ac0a5e0 alternately, in that order. No request failed.

    DURATION=8s tools/measure-workloads zalstore memory skewed-small puts

| Workload | Commit | Operations/s | Server CPU per operation, µs |
|---|---|---|---|
| `memory` | dc80f07 | 22,740; 22,694; 23,913 | 831; 832; 824 |
| | ac0a5e0 | 25,171; 24,799; 24,417 | 798; 798; 812 |
| `skewed-small` | dc80f07 | 71,879; 64,631; 75,672 | 258; 263; 251 |
| | ac0a5e0 | 81,123; 75,801; 80,669 | 248; 257; 249 |
| `puts` | dc80f07 | 1,190; 778; 854 | 6,445; 4,831; 4,830 |
| | ac0a5e0 | 664; 672; 652 | 5,049; 5,235; 4,910 |

The host withheld more CPU time from dc80f07's runs, 33 to 70 s against 5 to 14, so the first two rows show no gain.

The puts looked like a loss of a fifth, so they ran again on another machine, for 10 s and in the opposite order. ac0a5e0 then reached
847, 618 and 713 per second, and dc80f07 343, 510 and 379, after warm-ups of 1,073 and 377. Whichever commit ran first was faster,
so these runs do not resolve the cost for puts of photos.

## Writes, with signed votes and logged deletes

Each delete also waits for a round trip to 3 volumes, which concurrent deletes share. dc80f07 and fe2d984 ran alternately on the same
kind of machine, with their data in a tmpfs to exclude the disk. No request failed.

    tools/with-cluster zalstore bin/zalstore bench --warmup 2s --duration 8s --keep --json FLAGS

| `FLAGS` | Commit | Operations/s | Server CPU per operation, µs |
|---|---|---|---|
| `--size 4KB --put-percent 100 --keys 1` | dc80f07 | 12,578; 6,503; 16,594 | 774; 946; 558 |
| | fe2d984 | 20,345; 9,197; 20,133 | 511; 884; 519 |
| `--size 4KB --put-percent 60 --delete-percent 40 --keys 20000` | dc80f07 | 22,636; 14,436; 10,973 | 454; 619; 703 |
| | fe2d984 | 22,019; 13,722; 22,427 | 496; 714; 453 |
| `--put-percent 100 --keys 1 --rate 500` | dc80f07 | 493; 497; 507 | 10,772; 8,032; 7,817 |
| | fe2d984 | 503; 510; 500 | 8,447; 6,759; 6,489 |

The host withheld 92, 426 and 262 s of CPU time from dc80f07's runs, and 67, 341 and 32 s from the others. One commit's rate varies by
a factor of 2, so the runs show neither a cost nor a gain, and could hide a moderate cost. The best runs with deletes are within 1%.

## The second sync

Since 0dbb0fa, the leader calls each put's 3 volumes before it answers. dc80f07 and 6093c88 ran alternately on an idle machine of the same kind,
with 300 stub volumes, 25,000 commits and 10,000 lookups per second offered, and the data in a tmpfs.

    go test -tags scale ./test/scale -run 'TestCoordinatorCost$' -repeated-million-keys 1 -phase 6s

| | dc80f07 | 6093c88 |
|---|---|---|
| commits per second | 24,938; 25,007; 25,014 | 25,124; 25,009; 25,011 |
| the leader's CPU time per put, µs | 59; 54; 55 | 265; 264; 249 |
| a follower's, µs | 34; 30; 30 | 34; 33; 32 |
| p99 of a commit, ms | 32; 26; 25 | 46; 50; 44 |

The peak rate holds, and the leader needs 6.6 cores for it instead of 1.4.

dc80f07 and 280b577 then ran alternately through S3, with real volumes. No request failed.

    tools/with-cluster zalstore bin/zalstore bench --warmup 2s --duration 6s --keep --json FLAGS

| `FLAGS` | Data | dc80f07, operations/s | 280b577 |
|---|---|---|---|
| `--size 4KB --put-percent 100 --keys 1` | disk | 15,707; 17,210; 17,834 | 10,200; 12,016; 11,966 |
| the same | tmpfs | 17,753; 19,775; 20,088 | 17,899; 17,236; 18,236 |
| `--size 4KB --put-percent 12 --keys 20000` | tmpfs | 74,250; 75,315; 96,908 | 66,621; 67,189; 90,957 |
| `--put-percent 12 --keys 2000` | tmpfs | 5,769; 11,248; 16,317 | 7,664; 14,161; 18,790 |

The last row rises with each run, whichever commit it has, so it shows nothing about the fixes.

## All fixes

ce39a1b7 adds a checksum of each log entry, and new rules for hedged reads. It and dc80f07 ran the two mixes above alternately, in a tmpfs. No request failed.

| `FLAGS` | dc80f07, operations/s | ce39a1b7 |
|---|---|---|
| `--size 4KB --put-percent 12 --keys 20000` | 54,885; 56,958; 71,249 | 50,569; 45,920; 75,414 |
| `--put-percent 12 --keys 2000` | 5,853; 10,428; 14,610 | 7,284; 12,380; 16,386 |

The median of the first row is 11% lower, as it was with the second sync alone, but the ranges overlap. The host withheld 46 to 156 s of CPU time from each run.
The second row again rises with each run.
