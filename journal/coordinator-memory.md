# A coordinator's memory

## Problem

In the first run with 60 million keys, two of three coordinators with the default 1 GiB cache died within a minute under a
2 GiB cgroup limit. The survivor's heap target was 2.16 GB. Releases are built without cgo, so Pebble's block cache and
memtables are on the Go heap, and the default `GOGC=100` doubles them. Small tests never fill the caches.

## Options

| option | result |
|---|---|
| build with cgo | not tried: it gives up the static, cross-compiled binary |
| derive `GOMEMLIMIT` from the cache size | not built: if other live data exceeds the allowance, the collector runs continuously, and it would do so during an overload |
| collect at 25% growth (chosen) | peak RSS of 1,970 MiB with full caches, under the same limit and load |

The chosen option collects four times as often. The row cache held two heap objects for each of up to 1.4 million rows,
which every collection marked, so it now copies rows into ring buffers of about 1 MiB, each with a mutex. Fixed-size slots
would have been simpler, but could not cache a row with a long key or with user metadata.

## Wrong guess

I expected the ring buffers to speed up `Apply` too. In `BenchmarkApply/batch=64` at the default `GOGC` they save 3 of 36
allocations per put and no measurable CPU time: 71, 72 and 74 µs per put against 72 and 77 µs, on an overloaded machine.
Their effect at 25% was not measured by itself. With both changes, collection took 4% to 8% of a loaded leader's CPU time
in two profiles.

## What remains

A coordinator still needs about twice its cache size. Without cgo every block read allocates, and a repair scan reads
every block, so the peak comes during a scan.
