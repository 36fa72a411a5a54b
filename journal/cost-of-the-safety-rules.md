# The cost of the safety rules

## Problem

R18 to R23 and the checks that came with them must cost puts and gets under 5%, compared with release a603ce5. The
restructuring alone cost nothing measurable ([code-layout.md](code-layout.md)). At 6483008 the margin was too small:

| ops per server core-second, 4 KB | a603ce5 | 6483008 |
|---|---|---|
| no deletes | 5,817; 6,710; 6,880; 6,784 | 6,378; 6,441; 6,477; 6,752 |
| 3% deletes | 6,235; 6,347; 6,391; 6,451 | 5,962; 6,037; 6,076; 6,347 |

The medians differ by -4.3% and -4.9%. The commits ran alternately, each with its own generator:

    tools/with-cluster zalstore bin/zalstore bench --keep --json --size 4KB --keys 20000 --concurrency 2048 --duration 7s

Runs with deletes add `--delete-percent 3` and `ZALSTORE_DELETION_GRACE=1s`. Those at 400 KB use
`--size 400KB --keys 2500 --concurrency 256 --duration 4s`.

## Where the time went

All 12 processes were profiled for 9 s at 4 KB with 3% deletes, twice each at a603ce5 and 027eb4a, on a busy machine. The
table gives shares of all servers' samples, in which 0.1% is 20 samples. No single cost is large.

| addition | role | share |
|---|---|---|
| the stat after each sync | volume; coordinator | 0.38%; 0.19% |
| the socket check of R23 | gateway | 0.32% |
| the request ID header | gateway | 0.21% to create it, about 0.2% to write it |
| the version check of each command | coordinator | 0.28% |
| a delete, which now takes a position | gateway; leader | 0.20% more; 0.07% for the position's handler |
| erasing replicas, with the majority's confirmation | volume; coordinator | 0.09%; 0.11% |
| witness writes | volume | 0.09% more |
| the mark file | volume | 0.07% |

These add up to about 2%. Allocations per request rose from 30.8 to 32.7 in the gateways and from 5.2 to 5.4 in the
volumes, and stayed near 37 in the coordinators.

Wrong guesses:

- The mark file, with 4 syncs a second, and the confirmation of erasures were the first suspects, and are small.
- The row sum and the fingerprints do not show: executing entries took 2.34% before and 2.42% after.
- The size check returns at once for a short command, and the scrubber is not among the differences.
- Punching seemed to have doubled, from 0.24% to 0.59%. A pass runs every 10 s, so one profile holds a varying part of
  it: 0.14 and 0.37 s before, 0.29 and 0.94 s after. That is too few runs to show or exclude a difference.
- Moving the neighbours of an erased record starts after 10 minutes. **No run on this page includes that cost.**

## Changes

Each gain is a microbenchmark's median of 5 alternating runs on a busy machine. A request costs the servers about 155 µs, so
each is worth at most 0.15% by this measure, which a run of the cluster cannot resolve.

| commit | change | benchmark | before | after |
|---|---|---|---|---|
| 4febd75 | The version check decodes one-byte tags and values inline. | `CheckVersion` | 303 ns (146 to 316) | 152 ns (147 to 173) |
| 219b70f | The socket check no longer notifies the scheduler. | `IsDisconnected` | 873 ns (839 to 895) | 732 ns (648 to 804) |
| 86e5811 | Only header values with a line break go through the replacer. | `ServeGet` | 3,059 ns (2,968 to 3,154) | 2,917 ns (2,428 to 3,013) |
| 223b50a | HTTP dates are formatted without a layout. | `ServeGet`, with one of a get's two dates | 2,917 ns | 2,697 ns (2,269 to 2,809) |

The last two reduce costs that a603ce5 had too, to pay for the request ID. The old and the new version check gave the same
result for 3 million randomly mutated commands.

The rest stays. A link count from `fstat` would save the path lookup of the stat, but misses a moved directory and a mount
over it. Writing the mark less often would widen the rollback that goes unnoticed, for at most 0.07%.

## Result

Each series ran alternately with a603ce5 on a fresh 32-core AMD EPYC virtual machine, after one warm-up. No request failed and
no answer was wrong. The figures are ops per server core-second, in the order of the runs. 223b50a has the four changes.
640e18d also has later, unrelated changes to transaction timeouts, cache sizes, access keys and connection handling.

| commit | workload | a603ce5 | that commit | medians |
|---|---|---|---|---|
| 640e18d | 4 KB | 6,760; 6,805; 7,009; 6,734; 6,973 | 6,316; 6,581; 6,815; 6,723; 7,043 | -1.2% |
| 640e18d | 4 KB, deletes | 6,527; 6,203; 6,302; 6,251; 6,622 | 6,114; 5,968; 6,341; 6,433; 6,939 | +0.6% |
| 640e18d | 400 KB | 671; 801; 823; 765; 767 | 752; 798; 759; 785; 808 | +2.3% |
| 223b50a | 4 KB | 7,018; 6,936; 7,219; 7,434; 7,524 | 6,972; 7,051; 6,905; 7,210; 7,215 | -2.3% |
| 223b50a | 4 KB, deletes | 7,006; 6,855; 6,741; 7,014; 7,145 | 6,517; 6,671; 6,573; 6,773; 6,884 | -4.8% |
| 223b50a | 400 KB | 654; 751; 701; 717; 760 | 663; 691; 725; 751; 734 | +1.1% |
| 223b50a, another machine | 4 KB, deletes | 5,839; 6,048; 6,468; 5,911; 6,017; 6,439 | 6,026; 5,756; 5,955; 5,834; 6,372; 5,374 | -2.3% |

Every median loses less than 5%, but one commit's runs at 4 KB spread by 4 to 17%, so no gain is shown, for 640e18d or for
the four changes. In the runs of 640e18d the virtual CPUs waited up to 66 s for the host, and in the last row up to 68 s.

The middle series was the quietest, with at most 21 s, and its -4.8% with deletes is still close to the limit. There a request
cost the coordinators 3.7 µs more, the gateways 1.7 µs and the volumes 1.6 µs (medians). The profiles explain less than half
of the coordinators' part, so the search should continue there, on an idle machine.
