# Reads that reach the disk

## Problem

With 60 million keys, 2 GiB per coordinator and one busy disk for all three, a read took 1 to 5 ms. Two designs that cost
nothing while the store fits in memory then put such reads in series. I found both by reading the code beside `iostat`, and
measured them by counting, because wall times on that disk were not repeatable.

## Commits of new keys

A commit reads its key's previous row. For a new key only a false positive of a Bloom filter reaches the disk, but there is
one filter per level, and the apply goroutine waits unless the prefetch has finished.

| bits per key | false positives per put, 2 million keys | filters at 3 billion keys, computed |
|---|---|---|
| 10 in every level | 2.7% | 3.8 GB |
| 12 in the bottom level, 20 above it (chosen) | 1.0% | 4.8 GB |

The textbook formula promised about 0.4%. Pebble keeps all bits of a key in one cache line and derives them from a 32-bit
hash, which probably explains the rest. More bits in the bottom level were not tried: the filters must fit in the block
cache, where a miss reads a whole file's filter.

## Lookups

A worker took 16 lookups per wake-up, which suits answers from memory. On disk the last of them waited for 16 reads while
other workers slept. Always taking one would multiply the wake-ups at peak load, so the batch size now follows the duration
of recent reads and aims at 1 ms per batch. On a fake clock with 2 ms reads, 64 lookups finish in 2 ms instead of 32 ms.

## Scans: not solved

A repair scan reads every block with 8 goroutines and no pacing. At 25,000 commits/s it raised the commit p99 from 35 ms to
395 ms with 60 million keys and to 1,139 ms with 200 million. On 8 cores, commits fell 15 s behind. Pacing the scan would trade
that for slower repair, and has not been tried.

## Loading the test data

| method | rate |
|---|---|
| `Begin` and `Commit` | 15,000 to 20,000 keys/s, or 3 hours for 200 million |
| sorted table files, ingested into each of three stores | 60 million in 157 s |
| ingested into one store, which is then copied (chosen) | a third of the encoding; not timed by itself |

Ingested rows use the production encoder and table options. Their transaction IDs and timestamps are unrelated to key order,
since ordered ones would compress unrealistically well. Pages that the loader has written are charged to its cgroup, so the
test evicts them before the coordinators start.
