package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

func newBucketFeedCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := newParentCommand("feed", "Enable, show and disable a bucket's change feed")
	show := func(ctx context.Context, store *client.Client, bucket string) error {
		return showFeed(ctx, store, bucket, output)
	}
	var options client.FeedOptions
	enable := &cobra.Command{
		Use:   "enable BUCKET",
		Short: "Record the bucket's changes from now on, or change the feed's limits",
		Example: `  zalstore bucket feed enable photos
  zalstore bucket feed enable photos --retention 72h --max-size 20GiB`,
		Args: expectArguments(1, 1),
		RunE: cluster.withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			return enableFeed(ctx, store, bucket, &options, output)
		}),
	}
	enable.Flags().DurationVar(&options.Retention, "retention", 0, "discard events of this age (24h in a new feed)")
	enable.Flags().Var((*setting.ByteSize)(&options.MaxBytes), "max-size",
		"discard the oldest events at this size (1GiB in a new feed)")
	command.AddCommand(enable, &cobra.Command{
		Use:   "show BUCKET",
		Short: "Show the feed's limits, size and cursors",
		Args:  expectArguments(1, 1),
		RunE:  cluster.withBucket(show),
	}, &cobra.Command{
		Use:   "disable BUCKET",
		Short: "Discard the feed, which invalidates its cursors",
		Args:  expectArguments(1, 1),
		RunE: cluster.withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			if err := store.DisableFeed(ctx, bucket); err != nil {
				return err
			}
			return output.PrintLine(map[string]string{"bucket": bucket}, "Bucket %s has no change feed", bucket)
		}),
	})
	return command
}

func enableFeed(
	ctx context.Context, store *client.Client, bucket string, options *client.FeedOptions, output *console.Printer,
) error {
	if err := store.EnableFeed(ctx, bucket, options); err != nil {
		return err
	}
	return reportPartialEffect(showFeed(ctx, store, bucket, output), "the feed was enabled, but not read back")
}

func showFeed(ctx context.Context, store *client.Client, bucket string, output *console.Printer) error {
	info, err := store.GetFeed(ctx, bucket)
	if err != nil {
		return explainFeedError(err, bucket)
	}
	return printFeed(output, bucket, info)
}

func printFeed(output *console.Printer, bucket string, info client.FeedInfo) error {
	result := map[string]any{
		"bucket": bucket, "retention_seconds": int64(info.Retention / time.Second), "max_bytes": info.MaxBytes,
		"event_count": info.EventCount, "bytes": info.Bytes, "start_cursor": info.Start, "end_cursor": info.End,
	}
	return output.PrintResult(result, func(text io.Writer) {
		fmt.Fprintf(text, "Feed of bucket\t%s\nRetention\t%v\n", bucket, info.Retention)
		fmt.Fprintf(text, "Events\t%d, in %s of at most %s\n",
			info.EventCount, humanize.IBytes(uint64(info.Bytes)), humanize.IBytes(uint64(info.MaxBytes)))
		fmt.Fprintf(text, "Start cursor\t%s\nEnd cursor\t%s\n", info.Start, info.End)
	})
}
