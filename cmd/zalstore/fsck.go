package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check that every key has 3 replicas and that no orphan remains",
		Long: `Check that every chunk of every version, and of every finished part of an open
multipart upload, is present on 3 volumes, and that no volume keeps an orphan: a
replica that no key, upload, pending write or pending deletion accounts for. The
exit code is 0 only if both hold.

A chunk is lost (exit code 7) if every replica is missing, fails its checksum or
is on a disk that was replaced. If it cannot be read for any other reason, such
as a volume that is down or a read error, it is unreachable (exit code 6). After
a restore it is recoverable (exit code 6) while a volume may retain a copy.

The cluster stays in service. Concurrent writes, deletes and repairs cause no
false findings.

With --prefix or --orphans-in, only what they select is checked, so that
several machines can share a large check.`,
		Example: `  zalstore fsck
  zalstore fsck --deep --repair
  zalstore fsck --prefix photos/2026/ --prefix videos --orphans-in rack-1`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	options := fsck.Options{OnProgress: console.Progress.ShowMessage}
	command.Flags().BoolVar(&options.IsDeep, "deep", false, "read every replica and verify its checksums")
	command.Flags().BoolVar(&options.RequestsRepair, "repair", false, "queue the damaged replicas for repair")
	lostKeysPath := command.Flags().String("lost-keys", "",
		"new `file` that receives a line of JSON for each key whose content is lost")
	unreachableKeysPath := command.Flags().String("unreachable-keys", "",
		"new `file` that receives a line of JSON for each other key that cannot be read now")
	prefixPaths := command.Flags().StringArray("prefix", nil, "check the keys in `BUCKET[/PREFIX]`; repeatable")
	command.Flags().StringArrayVar(&options.Scope.FailureDomains, "orphans-in", nil,
		"search the volumes of this failure `domain` for orphans; repeatable")
	selection := cluster.addCellFlag(command, "check only the cell with this `number`, instead of all")
	command.RunE = selection.withCells(func(ctx context.Context, _, cells operator.CellList, _ []string) error {
		for _, path := range *prefixPaths {
			bucket, keyPrefix := parsePrefixPath(path)
			options.Scope.Prefixes = append(options.Scope.Prefixes, fsck.Prefix{Bucket: bucket, KeyPrefix: keyPrefix})
		}
		lists := map[*io.Writer]string{&options.LostKeys: *lostKeysPath, &options.UnreachableKeys: *unreachableKeysPath}
		for list, path := range lists {
			if path == "" {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return fmt.Errorf("create the list of keys: %w", err)
			}
			defer file.Close()
			*list = file
		}
		result, err := fsck.CheckCells(ctx, cells, options)
		if err != nil {
			return err
		}
		return cmp.Or(output.PrintResult(result, result.WriteText), result.GetError())
	})
	return command
}
