# `watch --from oldest` reversed the events of a moved key

Found by independent testing before the release of cells. After a move, the newer event of a key arrived before the
older one, so a consumer ended with the wrong state. The same happened after the restore of a cell.

## Cause

Only the [barrier](../feed-across-cells.md) in the destination's feed ordered the two events. Trimming discarded it
while the source still had the older event.

## Fix

A feed keeps the positions of its discarded barriers, and a reader that starts at `oldest` skips the other cells'
events before them. Barriers accumulate over hand-overs, so this holds for a slot that has passed through several
cells. A restore restarts the feeds of all cells.

## Test

`client.TestOldestEventsOmitThoseBeforeADiscardedBarrier`.

## Cost

`oldest` also skips the source's events of keys that did not move.
