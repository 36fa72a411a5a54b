package simulation

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// The scenarios are those of TestRandomFaults, with the faults divided among 3 cells.
func TestRandomFaultsInSeveralCells(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, (*seedCount+15)/16, func(t *testing.T, seed uint64) map[string]int {
		generated := generateScenario(seed)
		generated.FurtherCellCount, generated.HasFaultyFormation = 2, false
		// The operator's resumption of a sole coordinator is simulated only for cell 0.
		generated.CoordinatorCount = 3
		return runSimulation(t, generated, generated.settings, generated.random, func(s *simulation) error {
			if err := s.joinCells(); err != nil {
				return fmt.Errorf("join the cells: %w", err)
			}
			return s.runRounds(generated.rounds, generated.random)
		})
	}, func(_ int, eventCounts map[string]int) {
		require.Positive(t, eventCounts["list: ok"])
	})
}

// joinCells adds the further cells, and divides the slots equally.
func (s *simulation) joinCells() error {
	ctx, cancel := context.WithTimeout(context.Background(), procedureTimeout)
	defer cancel()
	config := reconcile.Config{Network: s.fabric.NewHost("operator")}
	for _, cell := range s.cells {
		if err := cell.waitUntilFormed(); err != nil {
			return err
		}
		description := manifest.Cell{Number: cell.cell, Coordinators: cell.listCoordinatorAddresses()}
		if cell.cell == 0 {
			config.Cells = []manifest.Cell{description}
		} else if _, err := reconcile.AddCell(ctx, config, description); err != nil {
			return err
		}
	}
	return reconcile.DivideSlots(ctx, config)
}
