# Scheduling repair

## Problem

A lost volume leaves 30 million replicas to copy, chunks with one copy first, at 17,000 per second, in bounded memory
and across leader changes. Outside tools also need a count of under-replicated chunks that is 0 only when true. The
metadata has no index from a volume to its chunks.

## Options

Only the chosen ones were built; the others were rejected on paper.

| question | rejected | chosen |
|---|---|---|
| order | one scan into a priority queue: about 200 B for each of 30 million owners is 6 GB, lost with the leader | one scan per class of urgency, each feeding a [bounded pipeline](repair-pacing.md) |
| a second loss during a scan | merge it into the running scan, which has already passed some of its chunks | cancel and start over; repaired rows no longer match |
| the gauge | periodic scans: minutes late at 3 billion rows | a replica count per volume in the state machine, summed over unreadable volumes |
| state across terms | a logged scan cursor | none; the logged volume states and counts imply the work |

The counts cannot tell that two missing replicas belong to one chunk, so the gauge overstates while several volumes are
down. Exact figures would need a counter per triple of volumes: 4.5 million at 300 volumes.

The restart after a second loss and the overstated gauge were later [replaced](outages-and-scans.md).

## Measurements

Single runs of real processes on one 32-core machine with one disk, which other work was also loading. The rate was the
default, which allows 1,024 small copies per volume and second.

| cluster | client load | copies per volume at a time | result |
|---|---|---|---|
| 6 volumes, 1 wiped, 4 KB | 20,000 ops/s, no error | 16 | 25,812 copies in 20 s: 1,300/s |
| 6 volumes, 1 lost, 512 B | none | 64 | 30,161 copies in 6.2 s: 4,840/s, of a limit of 5,120/s |
| 30 volumes, 3 lost, 512 B | none | 64 | 59,627 copies in 3.3 s: 17,900/s; the 3,978 chunks with one copy took the first 0.8 s |

The gauge rose 0.06 s after the kill in the second run. The first two rows differ in more than the window, so they do not
measure its effect alone.

## Wrong guesses

- 16 concurrent copies per destination looked ample. A copy takes as many syncs as a put, whose median was 20 ms under
  that load, so the window and not the configured rate was the likely limit. It is now 64 copies or 64 MiB.
- Copies were first refused once a volume had half of its allowed bytes in flight, to keep them below clients. Sustained
  overload stays above that mark, so repair would have stopped when it matters. They now have a fixed share.
- The third run killed 3 volumes in 3 failure domains, which left 47 chunks with no replica (49 expected). That was a flaw
  of the experiment, but it exercised stuck work: the other chunks were repaired, and rescans backed off 1, 2, 4 s.
