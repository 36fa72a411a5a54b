# The cell lease

## Problem

`cell reconcile --lost N` gives the slots of a silent cell to the others. If that cell started again, it served its old slots until its first poll of another
cell suspended it: 1 s, or without a limit in a partition. It returned overwritten versions, and acknowledged puts that the owner never got. The cell took "nobody has told me that I am lost" for
"I am not lost".

## What is possible

A cell that reaches no other cell sees the same whether they are down or have left it out. So it must either stop with them or risk stale answers, unless it knows something about
itself that excludes the second case. It does if it has kept running: the command leaves out only a cell that is silent.

| Option | Result |
|---|---|
| The command tells the lost cell | It is silent by definition. |
| A lease that other cells grant | It also stops a cell that is cut off while it runs. But with 2 cells, each outage of one stops both. With more, a majority of the cells is needed, and the command could not leave out a majority. |
| Each new leader asks the other cells | An election during another cell's outage would stop this one. Followers answer lookups too. |
| Clients require a view of every cell | No gateway could start while a cell is down. |
| A restarted cell asks any one other cell | Two cells that were left out together, as after the loss of their site, confirm each other. The model has that trace. |
| A lease that a coordinator renews by running, and passes on | Chosen. Only a cell whose coordinators have all stopped needs others. |

R36 in [the protocol](../docs/protocol.md#cells) has the rule. The lease lives in memory, so no format changes. It shares the volume lease's deadline, which uses both clocks.

## What else was wrong

The old check of silence did not support that reasoning. `spec/celllease` has 458,038 states, and a counterexample for each of these:

- It preceded the operator's confirmation, during which the cell could start and be confirmed. It is now repeated after the fence, and a fenced cell confirms nobody.
- It asked one coordinator after another, so the lease could pass from a later one to an earlier one.
- It ended at once if the connections were refused, and after 3.5 s otherwise. A paused cell would have outlived it.
- A cell that is restored from before the command lists the lost cell again. It is suspended, and so confirms nobody.

## Cost

- A cell that restarts completely while no other cell has kept running needs all of them, or `cell resume`. With 2 cells, that is any complete restart during the other's outage. A cell with one
  coordinator restarts completely each time.
- So does a cell that restarts while all others are fenced or suspended.
- `--lost` takes 8 s longer.
- A request costs one more atomic load, and two with several cells.

## What remains

A cell that keeps running behind a partition is silent too. The model's `CUTS_OFF_RUNNING_CELL` shows the violation. Only the second option closes it, at the price of the promise that cells fail independently.
