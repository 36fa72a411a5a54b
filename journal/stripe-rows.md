# A stripe's names in memory

A decoded row held its 3 replica names in an array, and is copied by value in Apply, in lookups and in scans. A stripe has up to 12 names, each with a checksum. Replicated objects must not pay for that.

## Options

1. **Arrays of 12.** This takes only a change of one constant.
2. **Slices.** Every decoded row would allocate, and copies of a row would share their names. It was not built.
3. **3 names inline, and a pointer** to an immutable stripe. A row without one has a nil pointer, and a row with one keeps its former replicas in the inline names.

| Allocated, for replicated objects | Arrays of 3 | Arrays of 12 | Inline and pointer |
|---|---|---|---|
| A cached lookup, bytes | 1,280 | 1,952 | 1,280 |
| A scan of 200,000 keys, MB | 1.47 | 2.83 | 1.56 |
| A put in a batch of 64, bytes | 2,750 | | 2,767 |

The first and last columns have the same numbers of allocations, 7 and 34.

## Choice

Option 3. The stripe is replaced and never modified, so assignment still copies a row. On the disk, the stripe is an optional field, and a replicated row has the same bytes as before.
