package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/transfer"
)

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm BUCKET/KEY",
		Short: "Delete an object, or all objects with a prefix",
		Long:  `Delete an object. As in S3, deleting a key that does not exist succeeds.`,
		Example: `  zalstore rm photos/2026/cat.jpg
  zalstore rm --recursive photos/2026/`,
		Args: expectArguments(1, 1),
	}
	cluster, output := addClusterFlags(command), addJSONFlag(command)
	confirmation := addYesFlag(command, output)
	var options client.DeleteOptions
	addIfMatchFlag(command, &options.Condition)
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete every key that starts with KEY, after a preview")
	command.MarkFlagsMutuallyExclusive("recursive", "if-match")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		if *isRecursive {
			return deletePrefix(ctx, store, arguments[0], confirmation, output)
		}
		bucket, key, err := parseObjectPath(arguments[0])
		if err != nil {
			return err
		}
		if err := store.Delete(ctx, bucket, key, &options); err != nil {
			return err
		}
		return output.printLine(map[string]string{"bucket": bucket, "key": key}, "Deleted %s", formatObjectPath(bucket, key))
	})
	return command
}

func deletePrefix(ctx context.Context, store *client.Client, prefixPath string, confirmation *confirmation, output *printer) error {
	bucket, prefix := parsePrefixPath(prefixPath)
	objectCount, totalBytes, err := transfer.MeasurePrefix(ctx, store, bucket, prefix)
	if err != nil {
		return err
	}
	plan := map[string]any{"bucket": bucket, "prefix": prefix, "object_count": objectCount, "object_bytes": totalBytes}
	preview := fmt.Sprintf("This permanently deletes %s (%s): every key in bucket %s that starts with %q.",
		english.Plural(objectCount, "object", ""), humanize.IBytes(totalBytes), bucket, prefix)
	if err := confirmation.confirmPreview(ctx, plan, preview); err != nil {
		return err
	}
	deletedCount, err := transfer.DeletePrefix(ctx, store, bucket, prefix, func(count int) {
		progress.showMessage(fmt.Sprintf("deleting object %d of %d", count, objectCount))
	})
	if err != nil {
		return err
	}
	result := map[string]any{"bucket": bucket, "prefix": prefix, "deleted_count": deletedCount}
	return output.printLine(result, "Deleted %s", english.Plural(deletedCount, "object", ""))
}
