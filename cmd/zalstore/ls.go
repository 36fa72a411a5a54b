package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls [BUCKET[/PREFIX]]",
		Short: "List buckets, or the keys that start with a prefix",
		Long: `List the buckets, or the time, size in bytes and key of the objects in one.
Keys with a further "/" after PREFIX are folded into one line, unless --recursive
is given. --json prints one JSON object per line.`,
		Example: `  zalstore ls
  zalstore ls photos/2026/
  zalstore ls --versions photos/2026/cat.jpg
  zalstore ls --recursive --json photos | jq -r .key`,
		Args: expectArguments(0, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	isRecursive := command.Flags().BoolP("recursive", "r", false, `do not fold keys at "/"`)
	listsVersions := command.Flags().Bool("versions", false, "list all versions and delete markers, newest first")
	setting.IgnoreVariables(command.Flags(), "versions")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			return printBuckets(ctx, store, output)
		}
		bucket, prefix := parsePrefixPath(arguments[0])
		options := client.ListOptions{Prefix: prefix}
		if !*isRecursive {
			options.Delimiter = "/"
		}
		if *listsVersions {
			return printVersions(ctx, store, bucket, client.ListVersionsOptions{ListOptions: options}, output)
		}
		for {
			page, err := store.List(ctx, bucket, &options)
			if err != nil {
				return err
			}
			err = output.BatchLines(func() error { return printListPage(bucket, page, output) })
			if err != nil || !page.IsTruncated {
				return err
			}
			options.StartAfter = page.NextStartAfter
		}
	})
	return command
}

func printListPage(bucket string, page client.ListPage, output *console.Printer) error {
	const lineFormat = "%20s %12v  %s"
	for _, prefix := range page.CommonPrefixes {
		result := map[string]string{"bucket": bucket, "prefix": prefix}
		if err := output.PrintLine(result, lineFormat, "", "PREFIX", console.QuoteIfUnprintable(prefix)); err != nil {
			return err
		}
	}
	for _, info := range page.Objects {
		result := newObjectResult(bucket, info)
		err := output.PrintLine(result, lineFormat, console.FormatTime(info.Modified), info.Size,
			console.QuoteIfUnprintable(info.Key))
		if err != nil {
			return err
		}
	}
	return nil
}

func printBuckets(ctx context.Context, store *client.Client, output *console.Printer) error {
	buckets, err := store.ListBuckets(bucketlisting.WithoutConfiguration(ctx))
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		result := map[string]any{"bucket": bucket.Name, "created": bucket.Created.UTC()}
		if err := output.PrintLine(result, "%s  %s", console.FormatTime(bucket.Created), bucket.Name); err != nil {
			return err
		}
	}
	return nil
}
