# The volume index: in memory, not in Pebble

## Problem

A volume holds 30 million replicas, and must serve its first read within 5 s of a crash in under 2 GiB. The index is
consulted for every read, stage and decision, and must keep taking deletes on a full disk.

## Options

- **In memory.** Sorted leaves of 24-byte entries without pointers. Transaction IDs arrive nearly in order, so inserts
  and loading mostly append. Each checkpoint file holds the changes and a snapshot of the next range of IDs, at least
  1/1024 of the index. Whole snapshots were rejected on paper: 720 MB for each 256 MiB of log, and as much free space.
- **Pebble** (commit 8cdb397, `-tags pebbleindex`), with a 256 MiB cache. Changes are merged in memory and applied in
  sorted batches, and the lookup before a new replica is answered without Pebble.

## Measurements

    go test ./internal/chunkstore -run '^$' -bench FullVolume -benchtime 1x -replicas 30000000

A child process stages and publishes 30 million replicas of 256 bytes and is killed. The store is then opened with its
files evicted from the page cache; registration is not included. The machine was loaded. Pebble ran once, directly after
the first in-memory run; both of those used direct writes, and the other two runs buffered ones.

| | in memory, 3 runs | Pebble, 1 run |
|---|---|---|
| CPU per staged and published replica, whole store | 1.49, 1.50, 1.57 µs | 6.4 µs |
| CPU per random lookup | 1.6, 1.4, 1.5 µs | 17.9 µs |
| scan of the index | 0.16, 0.07, 0.15 s | 4.6 s |
| open and first read | 2.2, 2.6, 2.6 s | 8.2 s |
| peak resident memory while filling | 1,450, 1,433, 1,451 MiB | 162 MiB |
| peak resident memory of the restart | 1,010, 1,015, 995 MiB | 669 MiB |

Pebble's restart time is not inherent. It includes the scan that checks the index against the segments, which a design
built around Pebble would replace with rows per segment, as it would the scan that reclamation makes.

## Decision

In memory. It meets both limits, needs a quarter of the CPU per write and a twelfth per lookup, never adds a disk read to
a get, and writes no more to a full disk than a small reserve holds. The cost is memory: about 50 bytes per replica with
the garbage collector's slack, so 2 GiB would be reached at about 40 million replicas (extrapolated).

## What failed

- The tail was first bounded only by bytes. 256 MiB is 800,000 tiny records, and a store of just 1 million replicas took
  1.8 s to open. A checkpoint now also starts after 65,536 records.
- A loaded index did not track changes until its first checkpoint, so replayed replicas outside that checkpoint's
  snapshot were lost by a second restart. The crash test missed it, because its index fits in one snapshot. The index's
  model test, which runs through several cycles, found it.
