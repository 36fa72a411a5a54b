package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

const cellResumePreview = `Cell %d will serve its slots without the confirmation of the cells that are down.
If 'zalstore cell reconcile --lost' has ever named it, it RETURNS OUTDATED OBJECTS AND LOSES WRITES.`

func newCellResumeCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Let a cell serve that has restarted while other cells are down",
		Long: `A cell whose coordinators have all been stopped serves nothing until other cells
confirm that it has not been declared lost. This command confirms it in their place.
The resumed cell then confirms the other running cells.`,
		Example: `  zalstore cell resume --cell 1`,
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	selection := cluster.addRequiredCellFlag(command)
	command.RunE = selection.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.GetCellReport(ctx)
		if err != nil {
			return err
		}
		if err := report.State.CheckNotSuspended(); err != nil {
			return err
		}
		number := report.State.Cell
		result := map[string]any{"cell": number}
		if err := confirmation.ConfirmPreview(ctx, result, fmt.Sprintf(cellResumePreview, number)); err != nil {
			return err
		}
		if err := admin.GrantCellLease(ctx); err != nil {
			return err
		}
		return output.PrintLine(result, "Cell %d serves its slots.", number)
	})
	return command
}
