package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/celldrop"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

// droppedCopy is an element of the output of 'zalstore cell drop --json'.
type droppedCopy struct {
	Cell  uint32 `json:"cell"`
	Slots string `json:"slots"`
}

func newCellDropCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "drop",
		Short: "Remove the copies that moves have left in the former owners of slots",
		Long: `Remove each cell's copies of slots that another cell owns. A copy stays until its
owner has a backup from after the move, which this command takes, and until the
owner's content of those slots has been found readable.`,
		Example: `  zalstore cell drop --backup-dir /mnt/backups`,
		Args:    cobra.NoArgs,
	}
	output, directory := console.AddJSONFlag(command), addBackupDirectoryFlag(command)
	isDeep := command.Flags().Bool("deep", false, "first read every replica in the owner and verify its checksums")
	selection := cluster.addCellFlag(command, "drop only the copies of the cell with this `number`")
	command.RunE = selection.withCells(func(ctx context.Context, all, holders operator.CellList, _ []string) error {
		dropped, failures := dropCopies(ctx, all, holders, celldrop.Options{Backups: *directory, IsDeep: *isDeep})
		return errors.Join(failures, output.PrintResult(map[string]any{"dropped": dropped}, func(text io.Writer) {
			for _, entry := range dropped {
				fmt.Fprintf(text, "Cell %d has dropped its copy of the slots %s.\n", entry.Cell, entry.Slots)
			}
			if len(dropped) == 0 && failures == nil {
				fmt.Fprintln(text, "No copy remains.")
			}
		}))
	})
	return command
}

// dropCopies drops the copies of each of holders, even after one has failed, and waits until their rows are gone.
func dropCopies(
	ctx context.Context, all, holders operator.CellList, options celldrop.Options,
) (dropped []droppedCopy, failures error) {
	dropped, options.OnProgress = []droppedCopy{}, console.Progress.ShowMessage
	for _, holder := range holders {
		slots, err := celldrop.DropCopies(ctx, all, holder, options)
		if err == nil {
			err = celldrop.WaitUntilDropped(ctx, holder, options.OnProgress)
		}
		if failures = errors.Join(failures, err); !slots.IsEmpty() {
			dropped = append(dropped, droppedCopy{holder.Number, slots.String()})
		}
	}
	return dropped, failures
}
