package recovery

import (
	"context"
	"fmt"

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
