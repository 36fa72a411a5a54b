# Short-lived state in the metadata store

## Problem

A put leaves one lasting row. It also has an in-doubt record for milliseconds, raises three volumes' committed log
positions, and leaves a request outcome for up to 15 minutes: 22.5 million outcomes at 25,000 puts/s, since every AWS SDK
sends an invocation ID. All of it must be equal on every coordinator after any restart, and `Apply` has 20 µs per put.

## In-doubt transactions and volume counters

The first version (commit 7acfe40 still has it) used a row for each. A `SingleDelete` cancelled an in-doubt row at the
first flush, so I expected these rows to be nearly free and a put to take 9 µs. That was wrong: the cost is the memtable
insertion, not the table write. A put made seven insertions into a 64 MiB skiplist, and they took 55% of `Apply`.

| option | `Apply`, µs per put | CPU, µs per put | compacted bytes per put |
|---|---|---|---|
| a row for each | 33.5, 30.1, 27.3 | 60.0, 63.8, 66.3 | 516 |
| one delta row per batch (chosen) | 25.8, 22.2, 19.1 | 44.8, 48.2, 51.5 | 328 to 353 |

These are three rounds of `BenchmarkApply/batch=8` with 300 volumes, 500,000 loaded keys and 600,000 puts. The variants
ran side by side on a 32-core machine with a load average of 28, so trust the ratios.

One row with all 300 volumes' counters was not built: it would write about 6 KB per batch, however small the batch.

The delta rows depend on batching, so the digest and the dump show their sum. `Resolve` now takes "in doubt" and the
watermark from memory. It reads them before it opens its iterator; in the other order a commit between the two reads would
make a live replica look dead.

## Request outcomes

The memory figures are computed for 22.5 million outcomes. Only the last option was built.

| option | memory | objection |
|---|---|---|
| rows keyed by request ID | none | an LSM lookup per commit, a tombstone per outcome, and an expiry index |
| a Go map over sequential rows | about 600 MB | a restart reads every outcome |
| generations of 2^20 rows, each with a Bloom filter | 69 MB | about 0.2% of commits read a block for a false positive |

A sealed generation stores its filter, so a restart scans at most 2^20 keys. One range tombstone removes a generation. It is
sealed by count and dropped by an entry's log time, so neither depends on batching.

A refusal such as a failed condition is stored too. Otherwise a delayed duplicate could succeed after its client had seen
the request fail. A retry with a later deadline extends the stored outcome to that deadline.

The outcome remained one of a put's two random memtable insertions ([later changed](apply-throughput.md)).
One row per log entry would remove it, but needs an index in
memory in place of the filter.
