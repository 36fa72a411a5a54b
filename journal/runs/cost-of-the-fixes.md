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

Deletes were not measured. Each now waits for a round trip to 3 volumes, which concurrent deletes share.
