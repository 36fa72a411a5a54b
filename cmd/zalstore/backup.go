package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup {FILE | --dir DIR}",
		Short: "Copy the metadata of a running cluster into a file",
		Long: `Copy the metadata, from a follower if there is one, into a new FILE, and verify it.
If the copy from one coordinator is damaged, the next one is used.
The backup has every write that was acknowledged before the command started.

With --dir, each cell gets a new file in DIR, whose name has the cell, the time and
the cluster ID. A cell that fails does not stop the backups of the others.

A backup holds the secrets of the access keys, and no object content.`,
		Example: `  zalstore backup metadata-$(date +%F-%H%M).zbak
  zalstore backup --dir /mnt/backups --keep 7`,
		Args: expectArguments(0, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	var directory backup.Directory
	command.Flags().StringVar(&directory.Path, "dir", "", "`directory` that receives a backup of each cell")
	command.Flags().IntVar(&directory.KeptCount, "keep", 0,
		"with --dir, remove all but this `number` of each cell's backups (default all remain)")
	// ZALSTORE_DIR is that of 'zalstore dev'.
	setting.IgnoreVariables(command.Flags(), "dir", "keep")
	selection := cluster.addCellFlag(command, "back up only the cell with this `number`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkBackupDestination(arguments, directory, command.Flags().Changed("keep")); err != nil {
			return err
		}
		return selection.withCells(func(ctx context.Context, _, cells operator.CellList, _ []string) error {
			summaries, err := createBackups(ctx, cells, arguments, directory)
			console.Progress.Finish()
			for _, summary := range summaries {
				for _, failure := range summary.RejectedSources {
					fmt.Fprintf(os.Stderr, "Warning: used another coordinator, because this failed: %s\n", failure)
				}
				err = errors.Join(err, output.PrintLine(summary, "%s", formatBackupSummary(summary)))
			}
			return err
		})(command, arguments)
	}
	command.AddCommand(&cobra.Command{
		Use:   "verify FILE",
		Short: "Read every row of a backup and restore it in memory; needs no cluster",
		Args:  expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			summary, err := backup.VerifyFile(command.Context(), arguments[0], console.Progress.ShowMessage)
			if err != nil {
				return err
			}
			return output.PrintLine(summary, "%s", formatBackupSummary(summary))
		},
	})
	return command
}

func checkBackupDestination(arguments []string, directory backup.Directory, hasKeptCount bool) error {
	switch {
	case (len(arguments) == 0) == (directory.Path == ""):
		return newUsageError(`expected "backup FILE" or "backup --dir DIR", received the arguments %q`, arguments)
	case hasKeptCount && (directory.Path == "" || directory.KeptCount < 1):
		return newUsageError("--keep is %d, expected at least 1 and --dir", directory.KeptCount)
	case len(arguments) > 0 && (arguments[0] == "" || arguments[0] == "-"):
		return newUsageError("FILE is %q, expected a file name; a backup is read back for verification", arguments[0])
	default:
		return nil
	}
}

// createBackups returns the summaries of the backups that have succeeded. paths has at most one element.
func createBackups(
	ctx context.Context, cells operator.CellList, paths []string, directory backup.Directory,
) ([]*backup.Summary, error) {
	if len(paths) == 0 {
		return backup.CreateForCells(ctx, cells, directory, console.Progress.ShowMessage)
	}
	if len(cells) > 1 {
		return nil, newUsageError("the cluster has %d cells, and FILE holds one: pass --dir instead, or --cell", len(cells))
	}
	summary, err := backup.Create(ctx, cells[0].Client, paths[0], console.Progress.ShowMessage)
	if err != nil {
		return nil, err
	}
	return []*backup.Summary{summary}, nil
}

func formatBackupSummary(summary *backup.Summary) string {
	content, owner := fmt.Sprintf("%d objects", summary.ObjectCount), "cluster "+summary.ClusterID
	if summary.NoncurrentCount > 0 {
		content += fmt.Sprintf(" and %d noncurrent versions", summary.NoncurrentCount)
	}
	if summary.Cell != nil {
		owner = fmt.Sprintf("cell %d, %s,", *summary.Cell, owner)
	}
	text := fmt.Sprintf("%s (%s) is verified: %s of %s as of %s, log index %d", summary.Path,
		humanize.IBytes(uint64(summary.Size)), content, owner, console.FormatTime(summary.Created), summary.AppliedIndex)
	for _, path := range summary.RolledBackPaths {
		text += "\nA rollback has discarded the changes in an earlier backup, which is now " + path
	}
	return text
}
