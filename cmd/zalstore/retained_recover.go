package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/admin/retained"
)

func newRetainedRecoverCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Copy the objects that the restored metadata lacks into a separate bucket",
		Long: `Copy every retained write that is provably a whole object into the bucket
recovered-CLUSTER_ID, and print a line of JSON for each write: its key, its copy
or why there is none. No other bucket changes. Volumes cannot tell a live object
from one that was deleted, overwritten or refused, so all of them are copied.

The exit code is 0 only if every volume was searched and every write recovered.
Until then, 'zalstore retained release' needs --force.
A repeated command copies only what is missing, and prints all lines again.`,
		Example: `  zalstore retained recover >recovered.json`,
		Args:    cobra.NoArgs,
	}
	output := console.AddJSONFlag(command)
	etagsPath := command.Flags().String("etags", "",
		"`file` with the bucket, key and etag of large objects as lines of JSON, for those that are unproven")
	command.RunE = cluster.withRestoredCluster(command, func(
		ctx context.Context, restored retained.Cluster, _ []string,
	) (err error) {
		var expected []retained.Entry
		if *etagsPath != "" {
			if expected, err = readEntryList(*etagsPath); err != nil {
				return err
			}
		}
		summary, err := restored.Recover(ctx, expected,
			func(entry retained.Entry) error { return output.PrintJSON(entry) })
		if err != nil {
			return err
		}
		console.Progress.Finish()
		fmt.Fprintf(os.Stderr, "Recovered %v.\n", summary)
		return summary.GetError()
	})
	return command
}

func newRetainedReinstateCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "reinstate LIST",
		Short: "Move the listed recovered objects back to their keys",
		Long: `Move recovered objects back to their keys. LIST holds those lines of
'zalstore retained recover' that the application's records confirm. A line may
be given other "headers".

A key changes only if it still has the version of the line's current_etag, or is
absent if the line has none. An interrupted command can be repeated, and no line
takes effect twice.

Unless its bucket has versioning enabled, a key whose present content still exists
is refused, because versioning may have been enabled after the backup.`,
		Example: `  zalstore retained reinstate confirmed.json`,
		Args:    expectArguments(1, 1),
	}
	output := console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	isForced := command.Flags().Bool("force", false, "destroy the present content of keys in buckets without versioning")
	command.RunE = cluster.withRestoredCluster(command, func(
		ctx context.Context, restored retained.Cluster, arguments []string,
	) error {
		entries, err := readEntryList(arguments[0])
		if err != nil {
			return err
		}
		plan, err := retained.NewReinstatement(entries)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		plan.IsForced = *isForced
		if err := confirmation.ConfirmPreview(ctx, plan, plan.FormatPreview()); err != nil {
			return err
		}
		movedCount, err := restored.Reinstate(ctx, plan, func(refusal error) {
			console.Progress.Finish()
			fmt.Fprintln(os.Stderr, refusal)
		})
		if err != nil {
			return err
		} else if movedCount < plan.ObjectCount {
			return fmt.Errorf("only %d of %d objects were reinstated", movedCount, plan.ObjectCount)
		}
		return output.PrintLine(plan, "Reinstated %d of %d objects.", movedCount, plan.ObjectCount)
	})
	return command
}

func readEntryList(path string) ([]retained.Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := retained.ReadList(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, nil
}

// withRestoredCluster adapts run to cobra, and gives it the cell that --cell selects, with the others.
func (f *clusterFlags) withRestoredCluster(
	command *cobra.Command, run func(context.Context, retained.Cluster, []string) error,
) runFunction {
	selection := f.addRequiredCellFlag(command)
	return selection.withCells(func(_ context.Context, all, selected operator.CellList, arguments []string) error {
		if len(selected) > 1 {
			return newMissingCellError(len(selected))
		}
		return f.withStore(func(ctx context.Context, store *client.Client, _ []string) error {
			return run(ctx, retained.Cluster{
				Admin: selected[0].Client, Cells: all, Store: store, OnProgress: console.Progress.ShowMessage,
			}, arguments)
		})(command, arguments)
	})
}
