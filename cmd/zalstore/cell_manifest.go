package main

import (
	"errors"
	"slices"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
)

// writeCellList makes the selected manifest name every cell of list, with its cluster ID. The cells in configured keep
// their addresses, which may be aliases.
func (f *clusterFlags) writeCellList(list *protocol.CellList, configured []manifest.Cell) error {
	if len(f.coordinators) > 0 {
		return errors.New("--coordinator-addresses overrides the manifest")
	}
	var cells []manifest.Cell
	for _, record := range list.GetCells() {
		cell := manifest.Cell{Number: int(record.Cell), Coordinators: record.CoordinatorAddresses}
		if index := slices.IndexFunc(configured, func(c manifest.Cell) bool { return c.Number == cell.Number }); index >= 0 {
			cell = configured[index]
		}
		cell.ClusterID = protocol.FormatClusterID(record.ClusterId)
		cells = append(cells, cell)
	}
	return manifest.WriteCells(f.getManifestPath(), cells)
}
