package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newVolumeDismissCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "dismiss",
		Short: "Accept metadata that is older than what some volumes have seen",
		Long: `Make the volumes that are ahead follow the present metadata, after the coordinators
were rolled back. Use it only if no newer copy of the metadata exists. It erases
nothing: all volumes retain their replicas until 'zalstore retained release'.`,
		Args: cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.GetReport(ctx)
		if err != nil {
			return err
		}
		volumes := report.ListAheadVolumes()
		if len(volumes) == 0 {
			return output.PrintLine(volumes, "No volume is ahead")
		}
		var names []string
		for _, volume := range volumes {
			names = append(names, console.QuoteIfUnprintable(volume.Name))
		}
		count := english.Plural(len(volumes), "volume", "")
		preview := fmt.Sprintf("This accepts the present metadata, although it lacks changes seen by %s: %s.\n"+
			"Those changes stay undone: new keys are absent, and deleted keys and revoked access keys are back.\n"+
			"Every volume is audited, and writes are refused until the audits have ended.\n"+
			"Nothing is erased. 'zalstore retained list' then shows the writes that the metadata lacks.",
			count, strings.Join(names, ", "))
		if err := confirmation.ConfirmPreview(ctx, volumes, preview); err != nil {
			return err
		}
		if err := admin.DismissVolumes(ctx, volumes); err != nil {
			return err
		}
		if view, _ := admin.Router.FetchLeaderView(ctx); view.GetCellList() != nil {
			return output.PrintLine(volumes, "Dismissed %s. Cell %d serves nothing until 'zalstore cell reconcile' has run",
				count, view.Cell)
		}
		return output.PrintLine(volumes, "Dismissed %s", count)
	})
	return command
}
