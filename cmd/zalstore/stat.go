package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newStatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stat BUCKET/KEY",
		Short: "Show an object's metadata, and the location and health of its replicas",
		Long: `Show an object's metadata and replicas. Each volume reads and verifies its replica,
which is then ok, damaged (missing or corrupt), read-error, unreachable or on a
replaced disk. The content as a whole is readable, unreachable or lost.`,
		Example: `  zalstore stat photos/2026/cat.jpg`,
		Args:    expectArguments(1, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	var versionID client.VersionID
	addVersionIDFlag(command, &versionID, "show this version instead of the current one")
	command.RunE = cluster.withCellList(func(ctx context.Context, cells operator.CellList, arguments []string) error {
		bucket, key, err := parseObjectPath(arguments[0])
		if err != nil {
			return err
		}
		report, err := fsck.InspectOrFailFast(ctx, cells, bucket, key, string(versionID))
		if err != nil {
			return err
		}
		return output.PrintResult(report, report.WriteText)
	})
	return command
}
