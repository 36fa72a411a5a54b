package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// cellFlag is the --cell flag of one command.
type cellFlag struct {
	cluster *clusterFlags
	flag    *pflag.Flag
	number  uint32
}

// addCellFlag adds --cell to command. It has no variable, which would reduce a backup or a check to one cell unnoticed.
func (f *clusterFlags) addCellFlag(command *cobra.Command, usage string) *cellFlag {
	selection := &cellFlag{cluster: f}
	command.Flags().Uint32Var(&selection.number, "cell", 0, usage)
	setting.IgnoreVariables(command.Flags(), "cell")
	selection.flag = command.Flags().Lookup("cell")
	return selection
}

func newMissingCellError(cellCount int) error {
	return newUsageError("the cluster has %d cells: select one with --cell", cellCount)
}

// cellRunFunction is a command that acts on one cell.
type cellRunFunction = func(ctx context.Context, admin *operator.Client, arguments []string) error

// withCell is withOperator for a command that acts on one cell, which it lets --cell select.
func (f *clusterFlags) withCell(command *cobra.Command, run cellRunFunction) runFunction {
	return f.addRequiredCellFlag(command).withOperator(run)
}

func (f *clusterFlags) addRequiredCellFlag(command *cobra.Command) *cellFlag {
	return f.addCellFlag(command, "`number` of the cell, if the cluster has several")
}

// withOperator gives run a client of the selected cell. Without --cell, that is the cell of the configured
// coordinators, unless the manifest names several cells.
func (c *cellFlag) withOperator(run cellRunFunction) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := c.cluster.loadManifest()
		if err != nil {
			return err
		}
		index := slices.IndexFunc(cluster.Cells, func(cell manifest.Cell) bool { return cell.Number == int(c.number) })
		switch {
		case !c.flag.Changed && len(cluster.Cells) > 1:
			return newMissingCellError(len(cluster.Cells))
		case !c.flag.Changed:
			return c.cluster.withOperator(run)(command, arguments)
		case index >= 0:
			// A configured cell needs no answer from any cell, as in a restore.
			configured := cluster.Cells[index]
			if len(c.cluster.coordinators) > 0 {
				configured.Coordinators = c.cluster.coordinators
			}
			return c.cluster.withConfiguredCell(configured, run)(command, arguments)
		}
		return c.withCells(func(ctx context.Context, _, selected operator.CellList, arguments []string) error {
			return run(ctx, selected[0].Client, arguments)
		})(command, arguments)
	}
}

func (f *clusterFlags) withConfiguredCell(cell manifest.Cell, run cellRunFunction) runFunction {
	return f.withNetwork(func(ctx context.Context, network rpc.Network, _ clusterAccess, arguments []string) error {
		addresses, err := parseCoordinatorAddresses(cell.Coordinators)
		if err != nil {
			return err
		}
		seed, err := routing.ParseSeed(cell.Number, addresses, cell.ClusterID)
		if err != nil {
			return newUsageError("cell %d of the --cluster file: %w", cell.Number, err)
		}
		admin := clusterAccess{coordinators: seed.Addresses, clusterID: seed.ClusterID}.newOperator(network)
		defer admin.Close()
		admin.Router.PinCell(seed.Number)
		return run(ctx, admin, arguments)
	})
}

// withCells gives run all cells, and those that --cell selects, which are all without it.
func (c *cellFlag) withCells(
	run func(ctx context.Context, all, selected operator.CellList, arguments []string) error,
) runFunction {
	return c.cluster.withCellList(func(ctx context.Context, all operator.CellList, arguments []string) error {
		if !c.flag.Changed {
			return run(ctx, all, all, arguments)
		}
		selected, err := all.FindCell(c.number)
		if err != nil {
			return usageError{err}
		}
		return run(ctx, all, operator.CellList{selected}, arguments)
	})
}

// withCellList adapts run to cobra, and gives it a client of each cell.
func (f *clusterFlags) withCellList(
	run func(ctx context.Context, cells operator.CellList, arguments []string) error,
) runFunction {
	return f.withAllCells(func(ctx context.Context, cells *operator.Cells, arguments []string) error {
		return run(ctx, cells.ListCells(ctx), arguments)
	})
}
