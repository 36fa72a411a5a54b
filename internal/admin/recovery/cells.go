package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/quorum"
)

// checkCell returns an error if the metadata belongs to another cell, or would serve every slot without being
// reconciled (R33).
func (o *origin) checkCell(ctx context.Context, config Config) error {
	cells := o.store.GetCellState()
	if cells.HasCellList() {
		if config.Cell != nil && *config.Cell != cells.Cell {
			return fmt.Errorf("the metadata belongs to cell %d, expected cell %d", cells.Cell, *config.Cell)
		}
		for _, other := range cells.ListOtherCells() {
			if config.Cell == nil && !config.isOffline && slices.Contains(other.CoordinatorAddresses, config.Address) {
				return fmt.Errorf("the metadata belongs to cell %d, but %s is a coordinator of cell %d",
					cells.Cell, config.Address, other.Cell)
			}
		}
		return nil
	}
	if config.isOffline {
		return nil
	}
	if config.Cell != nil {
		return fmt.Errorf("the metadata has no cell list, but the configuration names cells: %s", quorum.LaterBackupAdvice)
	}
	return quorum.CheckNoCellList(ctx, config.Client, o.store.ListVolumes())
}
