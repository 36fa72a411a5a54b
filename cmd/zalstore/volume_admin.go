package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

func newVolumeListCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the volumes", Args: cobra.NoArgs}
	output, groups := console.AddJSONFlag(command), addVolumeGroupFlags(command)
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, _ []string) error {
		report, err := admin.ProbeCluster(ctx)
		if err == nil && !groups.IsEmpty() {
			report.Volumes, err = groups.Filter(report.Volumes)
		}
		if err != nil {
			return err
		}
		return output.PrintResult(report.Volumes, func(table io.Writer) { health.WriteVolumeTable(table, report.Volumes) })
	})
	return command
}

func newVolumeDrainCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain [VOLUME...]",
		Short: "Move all replicas off volumes, a machine or a failure domain",
		Long: `Move all replicas off the volumes with the given IDs, names or addresses, and wait
until they are empty. Each replica is dropped only after its replacement is
committed. The drain continues if this command is interrupted.`,
		Example: `  zalstore volume drain volume-4 && zalstore volume remove volume-4
  zalstore volume drain --domain rack-3 && zalstore volume remove --domain rack-3`,
	}
	groups := addVolumeGroupFlags(command)
	command.Args = func(_ *cobra.Command, references []string) error { return checkVolumeSelection(references, groups) }
	command.ValidArgsFunction = cluster.completeFromStatus(listVolumeNames)
	output := console.AddJSONFlag(command)
	isDetached := command.Flags().Bool("detach", false, "return once it has started; 'zalstore status' shows the progress")
	isCancel := command.Flags().Bool("cancel", false, "stop it; replicas that have moved stay where they are")
	isForced := command.Flags().Bool("force", false, "start even if the other volumes lack the space to finish it")
	command.MarkFlagsMutuallyExclusive("detach", "cancel")
	command.MarkFlagsMutuallyExclusive("force", "cancel")
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, references []string) error {
		// Lost volumes are included, because only a drain starts their repair in a mass outage.
		volumes, err := admin.SelectVolumes(ctx, references, false, *groups, func(health.VolumeReport) bool { return true })
		if err != nil {
			return err
		}
		// All start before any is awaited, so that no replica moves to a volume that is drained next.
		err = changeVolumes(volumes, func(id protocol.VolumeID) error {
			if *isForced {
				return admin.ForceDrain(ctx, id)
			}
			return admin.SetDraining(ctx, id, !*isCancel)
		})
		if err != nil {
			return err
		}
		for index, volume := range volumes {
			if !*isDetached && !*isCancel {
				if err := admin.WaitForDrain(ctx, volume, console.Progress.ShowMessage); err != nil {
					return err
				}
			}
			if volumes[index], err = admin.FindVolume(ctx, fmt.Sprint(volume.ID), !*isCancel); err != nil {
				return reportPartialEffect(err, "the change was made, but the volume's state is unknown")
			}
		}
		return output.PrintResult(getSelectionResult(volumes, references, groups),
			writeVolumeLines(volumes, func(volume health.VolumeReport) string {
				return fmt.Sprintf("Volume %s is %s and holds %d replicas", volume.Name, volume.State, volume.ReplicaCount)
			}))
	})
	return command
}

func newVolumeRemoveCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove [VOLUME...]",
		Short: "Remove drained or lost volumes, and erase their disks",
	}
	groups := addVolumeGroupFlags(command)
	command.Args = func(_ *cobra.Command, references []string) error { return checkVolumeSelection(references, groups) }
	command.ValidArgsFunction = cluster.completeFromStatus(listVolumeNames)
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, references []string) error {
		volumes, err := admin.SelectVolumes(ctx, references, true, *groups, func(health.VolumeReport) bool { return true })
		if err != nil {
			return err
		}
		var previews []string
		for _, volume := range volumes {
			if err := admin.CheckVolumeRemoval(ctx, volume.ID); err != nil {
				return err
			}
			previews = append(previews, fmt.Sprintf("This permanently removes the %s volume %s (ID %d, %s).\n"+
				"No key has a replica on it. Its data directory cannot join the cluster again.\n%s",
				volume.State, volume.Name, volume.ID, volume.Address, describeRemovedDisk(volume)))
		}
		result := getSelectionResult(volumes, references, groups)
		if err := confirmation.ConfirmPreview(ctx, result, strings.Join(previews, "\n\n")); err != nil {
			return err
		}
		err = changeVolumes(volumes, func(id protocol.VolumeID) error {
			console.Progress.ShowMessage(fmt.Sprintf("removing volume %d, which may wait for the deletion grace", id))
			return admin.RemoveVolume(ctx, id)
		})
		if err != nil {
			return err
		}
		// A replacement disk has the same name and process, so only the ID identifies what was removed.
		return output.PrintResult(result, writeVolumeLines(volumes, func(volume health.VolumeReport) string {
			return fmt.Sprintf("Removed volume %s (ID %d)", volume.Name, volume.ID)
		}))
	})
	return command
}

// changeVolumes stops at the first error, which then says how many volumes were changed.
func changeVolumes(volumes []health.VolumeReport, change func(protocol.VolumeID) error) error {
	for index, volume := range volumes {
		if err := change(volume.ID); err != nil && index == 0 {
			return err
		} else if err != nil {
			return reportPartialEffect(err, "%d of %d volumes were changed, but not %s", index, len(volumes), volume.Name)
		}
	}
	return nil
}

// describeRemovedDisk says what becomes of the replicas that a retired volume has not freed yet.
func describeRemovedDisk(volume health.VolumeReport) string {
	if !volume.IsLive {
		return "It is not running, so its disk keeps its content until it is started again or the disk is wiped."
	}
	return fmt.Sprintf("Once a majority of the coordinators confirms the removal, it erases the %s "+
		"still on its disk, and exits.", humanize.IBytes(volume.LiveBytes+volume.StagedBytes))
}
