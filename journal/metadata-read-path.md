# Reading and storing object rows

## Problem

Every commit and every get reads an object row, `Apply` must not wait for the disk, and 3 billion rows must take under
170 bytes each.

All figures come from the package's benchmarks, without cgo, with all files in the page cache. Other work kept the 32-core
machine at a load average of 28 to 50, so variants ran side by side and only their ratios are dependable.

## Row cache

The cache began as a direct-mapped array of atomic pointers ([later replaced](coordinator-memory.md)).
I did not try a cache library: the hard part is a reader that inserts
a row after `Apply` has replaced it, and here one compare-and-swap settles that race. The hit ratio against a
frequency-based policy was not measured.

The profile showed that memtables, which have no filters, cost more per lookup than all table levels together. Each slot
therefore records the index of its last write, and a reader skips the memtables if that index is flushed.

## Each change by itself

Three rounds of `BenchmarkApply/batch=8`, with 500,000 loaded keys and 600,000 puts:

| variant | `Apply`, µs per put | CPU, µs per put | verdict |
|---|---|---|---|
| chosen | 26.5, 21.7, 19.1 | 38.9, 40.6, 44.5 | |
| never skip memtables | 25.8, 22.2, 19.1 | 44.8, 48.2, 51.5 | skipping saves 14% of the CPU |
| no prefetch | 25.8, 22.6, 21.0 | 32.5, 33.5, 33.1 | see below |
| 16 MiB memtables | 22.5, 19.5, 15.5 | 46.9, 49.2, 51.5 | rejected: three times the compacted bytes |
| no compression | 26.2, 22.4, 19.0 | 37.7, 40.8, 43.6 | no gain |
| 256 KiB index blocks | 27.4, 22.5, 18.7 | 39.6, 41.8, 43.5 | no gain |

I expected prefetching to shorten `Apply`. While the store fits in memory it does not, and it costs 6 to 11 µs of CPU per
put. It stays for stores larger than memory, which these runs did not measure.

Skipping the memtables cut a uniform lookup among 4 million keys from 42.9, 28.4 and 26.5 µs to 25.6, 18.1 and 14.6 µs, as
the caches warmed.

## Results

| measurement | result |
|---|---|
| `Apply` per put, 1 to 2.5 million keys, 8 / 64 puts per batch | 16.3, 20.0, 19.3 / 16.0, 15.0, 15.8 µs |
| the same at 64, including a delete per 4 puts | 30.6, 29.1, 32.4 µs, which misses the 20 µs budget |
| overwrite of one hot key | 20.3, 21.7, 21.5 µs |
| cached lookup | 1.4, 1.4, 1.3 µs |
| bytes per key, 10 million 51-byte keys | 99, or 134 with a retained outcome for every key |
| reopening that store | 300, 281, 240 ms |
| `ScanChunks` on it, 1 / 8 goroutines | 2.3, 3.1, 3.4 / 16.2, 19.5, 18.4 million rows/s |
| page of 1,000 among 10,000 / 10 million empty objects | 439 to 456 µs / 707 µs (one run, starting with an empty block cache) |

A delete has no `Prepare` to prefetch its row early, and makes eight memtable insertions. Those are the next things to try.

## Tombstones

Pebble compacts mostly in response to writes, so a list over an emptied prefix can keep walking its tombstones. Covering the
gap with a range tombstone was rejected, because a mistake would delete live keys. A scan that skips over 10,000 entries
requests a compaction of its range instead. Lists stay slow until it has run: in the test, a page goes from over 40,000
steps to under 10.
