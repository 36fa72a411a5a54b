package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/manifest"
)

// StartCells starts a cluster of cellCount cells, which own equal ascending ranges of the slots.
func StartCells(t testing.TB, cellCount int, config Config) *Cells {
	t.Helper()
	c := StartJoinedCells(t, cellCount, config)
	require.NoError(t, reconcile.DivideSlots(t.Context(), c.NewReconcileConfig(0)))
	return c
}

// StartJoinedCells starts a cluster of cellCount cells, in which cell 0 owns every slot.
func StartJoinedCells(t testing.TB, cellCount int, config Config) *Cells {
	t.Helper()
	c := StartSeparateCells(t, cellCount, config)
	for number := 1; number < cellCount; number++ {
		require.NoError(t, c.AddCell(t, number))
	}
	return c
}

// AddCell joins a separate cell to the cluster of cell 0, without backups.
func (c *Cells) AddCell(t testing.TB, number int) error {
	_, err := reconcile.AddCell(t.Context(), c.NewReconcileConfig(0), c.describeCell(number))
	return err
}

// NewReconcileConfig returns the configuration of an operator who knows the given cells.
func (c *Cells) NewReconcileConfig(numbers ...int) reconcile.Config {
	config := reconcile.Config{Network: c.NewNetwork("operator")}
	for _, number := range numbers {
		config.Cells = append(config.Cells, c.describeCell(number))
	}
	return config
}

func (c *Cells) describeCell(number int) manifest.Cell {
	return manifest.Cell{Number: number, Coordinators: c.Cells[number].CoordinatorAddresses}
}
