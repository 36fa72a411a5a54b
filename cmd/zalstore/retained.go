package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
)

func newRetainedCommand() *cobra.Command {
	command := newParentCommand("retained", "Recover, inspect or release the replicas that volumes keep after a restore")
	cluster := addClusterFlags(command)
	command.AddCommand(newRetainedRecoverCommand(cluster), newRetainedReinstateCommand(cluster),
		newRetainedListCommand(cluster), newRetainedGetCommand(cluster), newRetainedReleaseCommand(cluster))
	return command
}

func newRetainedListCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the replicas from before the restore that no key refers to",
		Long: `List the replicas from before the restore that no key refers to. The columns are
volume ID, transaction, bytes, position and object. The position is "whole", or
UPLOAD/PART/CHUNK for a piece of a larger object. The listed pieces need not be
all of it, so use 'zalstore retained recover' to join them.`,
		Args: cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, _ []string) error {
		summary, err := fsck.ListRetained(ctx, admin, console.Progress.ShowMessage, func(replica fsck.RetainedReplica) error {
			return output.PrintLine(replica, "%d\t%s\t%d\t%s\t%s", replica.VolumeID, replica.Transaction, replica.Size,
				cmp.Or(replica.Position, "whole"), console.QuoteIfUnprintable(replica.Bucket+"/"+replica.Key))
		})
		if err == nil {
			console.Progress.Finish()
			fmt.Fprintln(os.Stderr, strings.Join(append([]string{summary.String()}, summary.Unsearched...), "\n"))
		}
		return err
	})
	return command
}

func newRetainedGetCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "get VOLUME TRANSACTION",
		Short:   "Write the verified content of a listed replica to standard output",
		Example: `  zalstore retained get 4 2.1057 >cat.jpg && zalstore put cat.jpg photos/cat.jpg`,
		Args:    expectArguments(2, 2),
	}
	command.RunE = cluster.withCell(command, func(ctx context.Context, admin *operator.Client, arguments []string) error {
		transactionID, err := protocol.ParseTransactionID(arguments[1])
		if err != nil {
			return usageError{err}
		}
		volume, err := admin.FindVolume(ctx, arguments[0], false)
		if err != nil {
			return err
		}
		replica := &protocol.Replica{VolumeId: volume.ID, TransactionId: transactionID}
		content, err := fsck.NewReplicaReader(admin).ReadReplica(ctx, replica)
		if err == nil {
			_, err = command.OutOrStdout().Write(content)
		}
		return err
	})
	return command
}

func newRetainedReleaseCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{Use: "release", Short: "Erase the listed replicas for good", Args: cobra.NoArgs}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	isForced := command.Flags().Bool("force", false,
		"release even if some volumes cannot be searched completely, or some writes are not recovered")
	command.RunE = cluster.withRestoredCluster(command, func(
		ctx context.Context, restored retained.Cluster, _ []string,
	) error {
		summary, err := restored.PreviewRelease(ctx)
		if err != nil {
			return err
		}
		if err := summary.CheckRelease(*isForced); err != nil {
			return err
		}
		if len(summary.VolumeIDs) > 0 {
			preview := fmt.Sprintf("This erases %s.\nThey are the only copies of the objects that were written or moved "+
				"after the backup,\nunless 'zalstore retained recover' has recovered them.", summary)
			for _, reason := range summary.Unsearched {
				preview += "\nNot searched: " + reason
			}
			if count := summary.UnreadableRecordCount; count > 0 {
				preview += fmt.Sprintf("\nCompletion records that may lose their only replicas: %d; see 'zalstore fsck'.", count)
			}
			if err := confirmation.ConfirmPreview(ctx, summary, preview); err != nil {
				return err
			}
		}
		if err := fsck.ReleaseRetained(ctx, summary, *isForced, console.Progress.ShowMessage); err != nil {
			return err
		}
		if len(summary.VolumeIDs) == 0 {
			return output.PrintLine(summary, "No live volume retains replicas.")
		}
		return output.PrintLine(summary, "Erased %s.", summary)
	})
	return command
}
