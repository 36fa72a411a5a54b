package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

func newBucketCommand() *cobra.Command {
	command := newParentCommand("bucket", "Create, list and remove buckets; their usage, public keys and change feed")
	command.Example = `  zalstore bucket create photos`
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	changeBucket := func(change func(*client.Client, context.Context, string) error, resultFormat string) runFunction {
		return cluster.withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			if err := change(store, ctx, bucket); err != nil {
				return err
			}
			return output.PrintLine(map[string]string{"bucket": bucket}, resultFormat, bucket)
		})
	}
	var options client.BucketOptions
	create := &cobra.Command{
		Use:   "create BUCKET",
		Short: "Create a bucket",
		Args:  expectArguments(1, 1),
		RunE: changeBucket(func(store *client.Client, ctx context.Context, bucket string) error {
			return store.CreateBucketWithOptions(ctx, bucket, options)
		}, "Created bucket %s"),
	}
	create.Flags().BoolVar(&options.EnablesLock, "object-lock", false, "enable Object Lock and versioning, for good")
	setting.IgnoreVariables(create.Flags(), "object-lock")
	command.AddCommand(create, &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the buckets",
		Args:    cobra.NoArgs,
		RunE: cluster.withStore(func(ctx context.Context, store *client.Client, _ []string) error {
			return printBuckets(ctx, store, output)
		}),
	}, &cobra.Command{
		Use:     "remove BUCKET",
		Aliases: []string{"rm"},
		Short:   "Remove an empty bucket",
		Args:    expectArguments(1, 1),
		RunE:    changeBucket((*client.Client).DeleteBucket, "Removed bucket %s"),
	}, newBucketPolicyCommand(cluster, output), newBucketUsageCommand(cluster, output),
		newBucketVersioningCommand(cluster, output), newBucketLifecycleCommand(cluster, output),
		newBucketLockCommand(cluster, output), newBucketFeedCommand(cluster, output))
	return command
}
