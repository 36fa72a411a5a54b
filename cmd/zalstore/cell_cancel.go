package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newCellCancelCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel",
		Short: "Cancel unfinished moves",
		Long: `Cancel unfinished moves. Their slots stay with the source, and the destination erases
what it has copied. A hand-over that is under way finishes first.`,
		Example: `  zalstore cell cancel`,
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	selection := cluster.addCellFlag(command, "cancel only the move of the cell with this `number`")
	command.RunE = selection.withCells(func(ctx context.Context, all, selected operator.CellList, _ []string) error {
		cancelled, err := cell.CancelMoves(ctx, all, selected)
		return errors.Join(err, output.PrintResult(map[string]any{"cancelled": cancelled}, func(text io.Writer) {
			for _, move := range cancelled {
				fmt.Fprintf(text, "Cancelled the move of the slots %v from cell %d to cell %d.\n", move.Slots, move.From, move.To)
			}
			if len(cancelled) == 0 && err == nil {
				fmt.Fprintln(text, "No move is unfinished.")
			}
		}))
	})
	return command
}
