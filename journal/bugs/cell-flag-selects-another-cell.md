# `--cell` acted on another cell

Found by editing the `cells` of a `cluster.json` as an operator might.

## Symptom

With the numbers of two entries swapped, `zalstore volume list --cell 2` listed the volumes of cell 1, and `volume drain 1 --cell 2` would have drained
one of them, because volume IDs count from 1 in every cell. Commands for all cells refused the same file. A command for one configured cell uses a router
of its own, so that a restore needs no other cell, and that router checked only the entry's cluster ID.

## Options

| Option | Result |
|---|---|
| Ask the cell for its number before the command | Rejected. `restore` must work while the cell is down. |
| Let the router refuse views with another number, as the routers of several cells do | Chosen. The error names both numbers. |

## Test

`TestCellIsRestoredFromBeforeAMove`.
