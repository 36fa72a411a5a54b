package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/protocol"
)

func newCellReconcileCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile",
		Short: "Resume the cells after a restore, a dismissal or the loss of a cell",
		Long: `Give every slot one owner and every cell the newest settings, and end the suspension
that 'zalstore restore', 'recover' and 'volume dismiss' leave. Every cell must
answer. Moves are cancelled. Cells that are not suspended keep serving.
Repeat the command if it is interrupted.`,
		Example: `  zalstore cell reconcile
  zalstore cell reconcile --lost 2   # cell 2 is stopped for good`,
		Args: cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	lostCells := command.Flags().UintSlice("lost", nil, "`number` of a cell that is gone for good; repeatable")
	setting.IgnoreVariables(command.Flags(), "lost")
	isForced := command.Flags().Bool("force", false, "give up the keys of slots of which no cell has a current copy")
	command.RunE = cluster.withReconcileConfig(func(ctx context.Context, config reconcile.Config) error {
		options := reconcile.Options{IsForced: *isForced, ConfirmPlan: func(plan *reconcile.Plan) error {
			return confirmation.ConfirmPreview(ctx, plan, plan.FormatPreview())
		}}
		for _, number := range *lostCells {
			if number > protocol.MaxCellNumber {
				return newUsageError("--lost is %d, expected 0 to %d", number, protocol.MaxCellNumber)
			}
			options.LostCells = append(options.LostCells, uint32(number))
		}
		plan, err := reconcile.Run(ctx, config, options)
		if errors.Is(err, reconcile.ErrNothingToReconcile) {
			return output.PrintLine(&reconcile.Plan{Cells: []reconcile.CellPlan{}}, "Nothing was changed: %v.", err)
		} else if err != nil {
			return err
		}
		return output.PrintLine(plan, "The cells are reconciled. Run 'zalstore backup --dir DIR'.")
	})
	return command
}
