# Ranking volumes

## Problem

The leader ranks every volume for every put, by weight, and must take the best three in distinct failure domains. A naive
hash and sort of 300 volumes costs about 66 µs, which is 3 cores at 50,000 puts/s.

## Decision

One pass keeps the best volume of each of the three best domains. Volume IDs are hashed in advance, and a lower bound skips
the logarithm and the eligibility callback for most volumes. Further passes run only with fewer than three domains.

`BenchmarkSelect` gives 0.4 µs for 6 volumes, 2.0 to 2.1 µs for 300 and 3.7 to 4.1 µs for 1,000, in three runs on a loaded
machine. An integer-only path for equal weights was not built: it would save at most 2 µs per put for a second
implementation of the ranking.

The pass now starts with a cutoff below which about 12 volumes score, and repeats without one if they span too few domains.
The result is the same. In three alternated runs, 300 volumes took 1.2 to 1.3 µs instead of 1.9 to 2.0, and 6 volumes 0.4 µs as before.

Distinct domains take priority over weights. With exactly three domains, each holds a third of the replicas whatever its
total weight.

## Evenness under overload

700,000 puts on 300 real volumes that shared one disk left a volume 6.3% below its share, although sampling explains about 3%.
The suspect was the clients' avoidance of a volume for a second after a slow vote.

| puts in flight | commands per put, where an abandoned transaction adds 2 | worst deviation |
|---|---|---|
| 512 | not recorded; 2.002 | -6.3% or worse; -5.0% |
| 64 | 2.000 | -3.3% |

So the ranking is even, and the skew appears with abandoned transactions. The avoidance stays, because it is what keeps a
stalled disk from delaying puts. The test still defaults to 512 and 5%, and can fail on such a disk.
