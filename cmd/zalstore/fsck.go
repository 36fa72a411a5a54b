package main

import (
	"context"
	"fmt"
	"os"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

func newFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check that every key has 3 replicas and that no orphan remains",
		Long: `Check that every chunk of every key, and of every finished part of an open
multipart upload, is present on 3 volumes, and that no volume keeps an orphan: a
replica that no key, upload, pending write or pending deletion accounts for. The
exit code is 0 only if both hold.

The cluster stays in service. Concurrent writes, deletes and repairs cause no
false findings.

With --prefix or --orphans-in, only what they select is checked, so that
several machines can share a large check.`,
		Example: `  zalstore fsck
  zalstore fsck --deep --repair
  zalstore fsck --prefix photos/2026/ --prefix videos --orphans-in rack-1`,
		Args: cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addJSONFlag(command)
	options := fsck.Options{OnProgress: progress.showMessage}
	command.Flags().BoolVar(&options.IsDeep, "deep", false, "read every replica and verify its checksums")
	command.Flags().BoolVar(&options.RequestsRepair, "repair", false, "queue the damaged replicas for repair")
	lostKeysPath := command.Flags().String("lost-keys", "", "new `file` that receives a line of JSON for each key whose content is lost")
	prefixPaths := command.Flags().StringArray("prefix", nil, "check the keys in `BUCKET[/PREFIX]`; repeatable")
	command.Flags().StringArrayVar(&options.Scope.FailureDomains, "orphans-in", nil, "search the volumes of this failure `domain` for orphans; repeatable")
	command.RunE = cluster.withOperator(func(ctx context.Context, admin *operator.Client, _ []string) error {
		for _, path := range *prefixPaths {
			bucket, keyPrefix := parsePrefixPath(path)
			options.Scope.Prefixes = append(options.Scope.Prefixes, fsck.Prefix{Bucket: bucket, KeyPrefix: keyPrefix})
		}
		if *lostKeysPath != "" {
			file, err := os.OpenFile(*lostKeysPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return fmt.Errorf("--lost-keys: %w", err)
			}
			defer file.Close()
			options.LostKeys = file
		}
		result, err := fsck.CheckCluster(ctx, admin, options)
		if err != nil {
			return err
		}
		if err := output.printResult(result, result.WriteText); err != nil || result.ProblemCount == 0 {
			return err
		}
		return fmt.Errorf("found %s", english.Plural(result.ProblemCount, "problem", ""))
	})
	return command
}
