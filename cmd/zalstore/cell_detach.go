package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

const cellDetachPreview = `This cluster will serve all keys, although a cell has been expected at its addresses.
A client of that cell's cluster that reaches it SEES OTHER OBJECTS AND LOSES ITS WRITES.`

func newCellDetachCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "detach",
		Short: "Let an unrelated cluster serve at the former addresses of a cell",
		Long: `Coordinators without a cell list refuse clients, or form no cluster, once a cell with
the same secret has been expected at their addresses. This command makes them forget
that. All of them must answer. First leave the cell out of its own cluster, which
otherwise stops them again within seconds.`,
		Example: `  zalstore cell detach --cluster other/cluster.json`,
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		result := map[string]any{"coordinators": admin.GetConfiguredCoordinators()}
		if err := confirmation.ConfirmPreview(ctx, result, cellDetachPreview); err != nil {
			return err
		}
		if err := admin.ClearAnnouncements(ctx); err != nil {
			return err
		}
		return output.PrintLine(result, "The coordinators no longer expect a cell.")
	})
	return command
}
