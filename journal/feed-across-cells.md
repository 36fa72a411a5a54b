# One change feed over several cells

## Problem

Each cell logs the events of its own keys. The mirror and other consumers need the events of one key in order, also
when its slot moves, and must learn when a restore of any cell has invalidated their cursor.

## Options

| Option | Result |
|---|---|
| Send all events to the home cell | Not built. Every write would cross two Raft groups, and the home cell would limit the rate. |
| Move a slot's events with it | Not built. They would have to be inserted behind the positions of existing cursors. |
| Merge by time | Not built. The order of a key would depend on two clocks. |
| A position per cell, and a barrier at each hand-over | Chosen. |

Whether a bucket has a feed is a [setting](cell-settings.md). Sequence numbers, limits and trimming are local to each
cell. When a cell takes slots over, it appends a barrier with the source's position. A reader does not pass the barrier
until its cursor has reached that position, which keeps the events of a key in order.

The first version stored one position in each barrier, and [failed once the barrier was trimmed](bugs/oldest-events-out-of-order.md).
A barrier now has a position for every cell that the slots came through, and a feed remembers those of its discarded events.

A cursor includes the resume revision. A restore of any cell changes it and restarts the feeds of all cells, because
the barriers would name positions that no longer exist.

## Evidence

`client/feed_cells_test.go` covers the order across moves, trimming, lost cursors and `undelete`. The history checker
verifies the feed of each cell in the simulation. `spec/feedbarriers` was written afterwards, and found no fault. It has a counterexample without each of
the wait, the seal before the offer, the discarded barriers and the inherited positions. It has no restore.

## Cost

A read needs every cell, so a mirror waits while one is down. The restore of one cell makes a mirror compare the whole
bucket again.
