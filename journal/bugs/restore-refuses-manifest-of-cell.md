# `restore --cell N` failed on the cell's own machines

Found by following the manual from `init --cell` to the restore of that cell, with each node's own files. The tests had used the manifest of `dev`, which names all cells.

## Symptom

`cell 1 does not exist: the cluster has the cells [0]`. The `cluster.json` that `init --cell` writes has only that cell's addresses, and no number. The command
therefore asked the coordinators for the cell list, but they are down during a restore.

## Options

| Option | Result |
|---|---|
| Tell the operator to omit `--cell` there | Rejected. It worked, but the right command would depend on the machine. |
| Write the number into the file | Rejected. Until `cell add`, the cluster is no cell, and clients refuse a configured cell without a cell list. |
| If the file names no cells and has the `--advertise` address, use its coordinators, and compare `--cell` with the metadata | Chosen. |

## Test

`TestCellIsRestoredFromBeforeAMove`.
