# The apply goroutine limits commits

## Problem

With 300 stub volumes on 12 cores of a busy machine, three coordinators reached 15,900 commits/s. One goroutine applies the
log, and in a profile it took about 40 µs per put: 31% for memtable insertions, 21% for commits, 13% for decoding and 12%
for the leader's replies and decisions. A put inserted two random keys into a 64 MiB skiplist: its object row and its
request outcome.

## Each change by itself

`BenchmarkApply/batch=64` with 1 million loaded keys and 400,000 puts. Each variant includes those above it. All five ran
side by side on the same 12 overloaded cores, so only CPU time and bytes are comparable. Two runs timed out.

| variant | CPU, µs per put | compacted bytes per put | verdict |
|---|---|---|---|
| before | 72, 77 | 773 | |
| row cache without pointers | 71, 72, 74 | 752 to 773 | kept for [memory](coordinator-memory.md) |
| a helper goroutine decodes ahead | 77, 79 | 752 | removed; see below |
| object rows sorted before insertion | 77, 77, 79 | 752 to 773 | no gain; dropped |
| outcome rows keyed by position | 57, 58, 61 | 373 to 436 | kept |

I first kept the decoding helper (commit e8dee03), because decoding fell from 13% to 6% of the apply goroutine's profile and I
blamed its worse wall time on the lack of idle cores. That was wrong. Alternating runs on an idle machine, with 50,000 loaded
keys and 200,000 puts, show that the hand-off costs more than it saves:

| variant | `Apply`, µs per put |
|---|---|
| before | 20.4, 20.0, 16.3 |
| row cache without pointers | 20.1, 18.6 |
| a helper goroutine decodes ahead | 23.8, 23.5 |
| outcome rows keyed by position, and [larger filters](metadata-on-disk.md) | 21.4, 18.5 |

Most of the original shortfall was the machine: threads waited for a core twice as long as they ran. The same code reached
10,000 to 20,000 commits/s then, and 58,000 once the other work had ended.

## Finding an outcome that is keyed by position

The last variant above had no way to find a row. A retry needs one, and so does a false positive of a generation's filter.
Only the last option was built; the other figures are computed for 22.5 million outcomes.

| option | objection |
|---|---|
| scan a list of fingerprints | 4 MiB per retry, and a failover causes thousands |
| a hash index in place of the filter | 12-bit tags in 22 generations would send about 7% of commits to the LSM tree |
| the filter and a hash index, both in memory | 135 MB more, to be loaded at each start |
| the index in memory only while its generation is open (chosen) | sealing writes 9 MiB instead of 3 in one batch |

Commit 78274ed replaced the rows keyed by request ID, and raised the metadata format to version 3.

## Also tried

Transparent huge pages for the whole heap saved 14% and 20% of the CPU time in two side-by-side runs (57 against 67 µs, and
59 against 75 µs). Go has no supported way to request them, so this is left to the kernel's `transparent_hugepage=always`.
