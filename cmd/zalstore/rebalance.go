package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move replicas to the volumes that rank highest for their keys",
		Long: `Move the replicas whose volume is no longer among the top 3 for their key, as after
adding volumes or changing weights. Nothing else moves. The rebalance runs at the
'zalstore repair-rate', behind repairs, and continues if this command is interrupted.`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addJSONFlag(command)
	confirmation := addYesFlag(command, output)
	isDetached, isCancel := addBackgroundFlags(command)
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		if *isCancel {
			if err := admin.SetRebalancing(ctx, false); err != nil {
				return err
			}
			return output.printLine(map[string]bool{"rebalancing": false}, "Rebalance cancelled")
		}
		plan, err := admin.PreviewRebalance(ctx, progress.showMessage)
		if err != nil {
			return err
		}
		result := map[string]any{
			"chunk_count": plan.ScannedChunkCount, "planned_move_count": plan.MoveCount, "planned_move_bytes": plan.MoveBytes,
			"rebalancing": false,
		}
		if plan.MoveCount == 0 {
			return output.printLine(result, "All %d chunks are on their highest-ranked volumes", plan.ScannedChunkCount)
		}
		preview := fmt.Sprintf("This moves %d replicas (%s) of %d chunks between %d volumes.",
			plan.MoveCount, humanize.IBytes(plan.MoveBytes), plan.ScannedChunkCount, len(plan.Volumes))
		if err := confirmation.confirmPreview(ctx, result, preview); err != nil {
			return err
		}
		if err := admin.SetRebalancing(ctx, true); err != nil {
			return err
		}
		if *isDetached {
			result["rebalancing"] = true
			return output.printLine(result, "Rebalance started")
		}
		if err := admin.WaitForRebalance(ctx, progress.showMessage); err != nil {
			return err
		}
		return output.printLine(result, "Rebalance ended")
	})
	return command
}
