package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maintenanceResult is the output of 'zalstore volume maintenance --json'.
type maintenanceResult struct {
	Volumes []string `json:"volumes"`
	// Seconds is 0 after --end.
	Seconds int64 `json:"seconds"`
	*operator.MaintenancePreview
}

func newVolumeMaintenanceCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance [VOLUME...]",
		Short: "Exempt volumes or a failure domain from repair for a stated time",
		Long: `Exempt the volumes with the given IDs, names or addresses, or those of a failure
domain or a machine, from repair, so that they can be stopped for a long time.
A chunk that is left with one readable replica still gets a second one.

The command first says whether every chunk stays readable without these volumes
and those already in maintenance, and refuses if not. It stops no volume.`,
		Example: `  zalstore volume maintenance --domain rack-3 --for 2h
  zalstore volume maintenance --domain rack-3 --end`,
	}
	command.ValidArgsFunction = cluster.completeFromStatus(listVolumeNames)
	output, flags := console.AddJSONFlag(command), command.Flags()
	confirmation := console.AddYesFlag(command, output)
	groups := addVolumeGroupFlags(command)
	duration := flags.Duration("for", 0, "`duration` from now, as in 2h; at most 168h")
	isEnd := flags.Bool("end", false, "end the maintenance now")
	isForced := flags.Bool("force", false, "proceed although some chunks would be unreadable")
	command.Args = func(_ *cobra.Command, references []string) error {
		switch {
		case *isEnd && *duration != 0:
			return newUsageError("--for is %v, but --end takes no duration", *duration)
		case !*isEnd && (*duration < time.Second || *duration > protocol.MaxMaintenanceDuration):
			return newUsageError("--for is %v, expected 1s to %v, or --end", *duration, protocol.MaxMaintenanceDuration)
		}
		return checkVolumeSelection(references, groups)
	}
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, references []string) error {
		volumes, err := admin.SelectMaintenanceVolumes(ctx, references, *groups, *isEnd)
		if err != nil {
			return err
		}
		var ids []protocol.VolumeID
		var names []string
		for _, volume := range volumes {
			ids, names = append(ids, volume.ID), append(names, volume.Name)
		}
		result := maintenanceResult{Volumes: names, Seconds: int64(*duration / time.Second)}
		if !*isEnd {
			if err := previewMaintenance(ctx, admin, ids, &result, confirmation, *isForced); err != nil {
				return err
			}
		}
		if *isEnd || *isForced {
			err = admin.SetMaintenance(ctx, ids, *duration)
		} else {
			console.Progress.ShowMessage("counting the chunks on these volumes again")
			result.MaintenancePreview, err = admin.BeginMaintenance(ctx, volumes, *duration, result.AcceptsPuts)
		}
		if err != nil {
			return err
		}
		if *isEnd {
			return output.PrintLine(result, "Maintenance has ended for %s", strings.Join(names, ", "))
		}
		return output.PrintLine(result, "In maintenance for %v: %s", *duration, strings.Join(names, ", "))
	})
	return command
}

// previewMaintenance adds the preview to result, and returns nil if the maintenance may begin.
func previewMaintenance(
	ctx context.Context, admin *operator.Client, ids []protocol.VolumeID, result *maintenanceResult,
	confirmation *console.Confirmation, isForced bool,
) (err error) {
	console.Progress.ShowMessage("counting the chunks on these volumes")
	if result.MaintenancePreview, err = admin.PreviewMaintenance(ctx, ids); err != nil {
		return err
	}
	preview := fmt.Sprintf("While %s are stopped:\n%s", strings.Join(result.Volumes, ", "), result.Describe())
	if len(ids) == 1 {
		preview = fmt.Sprintf("While %s is stopped:\n%s", result.Volumes[0], result.Describe())
	}
	if !result.IsReadable() && !isForced {
		return errors.New(preview + "\nNothing was changed; select fewer volumes, or repeat the command with --force")
	}
	return confirmation.ConfirmPreview(ctx, result, preview)
}
