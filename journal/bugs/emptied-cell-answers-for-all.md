# An emptied first cell answered for all cells

Found by independent testing before the release of cells. All nodes of cell 0 restarted on empty disks. A gateway that
started then reported the keys of the other cells as absent.

## Cause

The nodes formed a new cluster without cells, which owns every slot. A client without a configured cluster ID took it
for the only cell.

## Fix

A client refuses a cluster without cells at its first addresses if it knows a list of cells. Without a configured
cluster ID, it also refuses it while another configured cell has not confirmed that there are no cells.

That left the client with the file from `init`, which has neither. Three more parts close it:

- `cell add` writes all cells and their IDs to the manifest. The manual had asked the operator to edit it, without the IDs.
- Each cell's leader announces the other cells' records to their coordinators twice a second. An empty coordinator then forms no cluster,
  as beside a volume of an earlier one. A cluster without a cell list that has formed anyway refuses clients.
- Coordinators whose manifest has `cluster_id` form no cluster.

The announcement was at first kept in memory, so a restart during the other cells' outage let the cluster serve again. Independent testing found that. A coordinator now stores one that contradicts it, and
relays it to the other members. It uses a file, because the cluster may not have formed or may have version 2. A stray announcement therefore lasts until `cell detach`.

An explicit command for the formation would need no announcement, but every installation script of the earlier releases would stop working.

## Test

`client.TestEmptiedFirstCellDoesNotAnswerForTheOthers`, and `internal/admin/reconcile/emptied_cell_test.go`.

## Cost

Each coordinator gets 2 calls per second from every other cell. A cluster with the same secret cannot start at a cell's addresses until that cell is declared lost.

If the client and the coordinators have files from before `cell add`, and no other cell reaches those coordinators, then every disk, file and message is that of a
first installation, which must serve. That case has no fix.
