# An emptied first cell answered for all cells

Found by independent testing before the release of cells. All nodes of cell 0 restarted on empty disks. A gateway that
started then reported the keys of the other cells as absent.

## Cause

The nodes formed a new cluster without cells, which owns every slot. A client without a configured cluster ID took it
for the only cell.

## Fix

A client refuses a cluster without cells at its first addresses if it knows a list of cells. Without a configured
cluster ID, it also refuses it while another configured cell has not confirmed that there are no cells.

## Test

`client.TestEmptiedFirstCellDoesNotAnswerForTheOthers`.

## Cost

A new client that has neither the cluster ID nor the addresses of another cell cannot detect the case.
