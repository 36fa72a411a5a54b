package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newCoordinatorResumeCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume [ADDRESS...]",
		Short: "Resume service after the loss of too many witnesses",
		Long: `Resume service when too many witnesses are gone, and a coordinator is gone too or
all of them have restarted. 'zalstore status' says when this is needed.
Name each coordinator that will not return; it is removed.
The others must be running, and be a majority. They continue from the most
advanced of their logs, and choose new witnesses.

` + updateManifestHelp,
		Example: "  zalstore coordinator resume meta-3.example.com:7100",
	}
	var areDisksCurrent bool
	command.Flags().BoolVar(&areDisksCurrent, "disks-are-current", false,
		"assert that no coordinator has restarted on an old copy of its data directory")
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	resume := func(ctx context.Context, admin *operator.Client, addresses []string) error {
		plan, err := admin.PlanResumption(ctx, addresses, areDisksCurrent)
		if err != nil {
			return err
		}
		if err := confirmation.ConfirmPreview(ctx, plan, plan.FormatPreview()); err != nil {
			return err
		}
		hasWitnesses, err := admin.ResumeService(ctx, plan, console.Progress.ShowMessage)
		if err == nil && !hasWitnesses {
			fmt.Fprintln(os.Stderr, "Warning: too few volumes run to replace the witnesses. Until you add or start more, "+
				"the restart of a coordinator needs this command again.")
		}
		return err
	}
	command.RunE = withGroupChange(command, cluster, output, resume)
	return command
}
