package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

func newBucketPolicyCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := newParentCommand("policy", "Show and change the keys that anyone may get through a gateway")
	withBucket := func(run func(context.Context, *client.Client, string) ([]string, error)) runFunction {
		return cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
			bucket, err := parseBucketPath(arguments[0])
			if err != nil {
				return err
			}
			prefixes, err := run(ctx, store, bucket)
			if err != nil {
				return err
			}
			return printPublicPrefixes(output, bucket, prefixes)
		})
	}
	set := &cobra.Command{
		Use:   "set BUCKET",
		Short: "Replace the bucket's public prefixes",
		Example: `  zalstore bucket policy set photos --public-prefix thumbnails/ --public-prefix avatars/
  zalstore bucket policy set assets --all-public`,
		Args: expectArguments(1, 1),
	}
	prefixes := set.Flags().StringArray("public-prefix", nil, "`prefix` of the keys that anyone may get; may be repeated")
	isAllPublic := set.Flags().Bool("all-public", false, "let anyone get every key, after a confirmation")
	confirmation := console.AddYesFlag(set, output)
	set.RunE = withBucket(func(ctx context.Context, store *client.Client, bucket string) ([]string, error) {
		switch {
		case slices.Contains(*prefixes, ""): // An unset shell variable must not make the whole bucket public.
			return nil, newUsageError("--public-prefix is empty: pass --all-public to make every key public")
		case *isAllPublic == (len(*prefixes) > 0):
			return nil, newUsageError("expected either --public-prefix or --all-public")
		case *isAllPublic:
			if err := confirmAllPublic(ctx, store, bucket, confirmation); err != nil {
				return nil, err
			}
			*prefixes = []string{""}
		}
		return *prefixes, store.SetPublicPrefixes(ctx, bucket, *prefixes...)
	})
	command.AddCommand(set, &cobra.Command{
		Use:   "show BUCKET",
		Short: "List the bucket's public prefixes",
		Args:  expectArguments(1, 1),
		RunE: withBucket(func(ctx context.Context, store *client.Client, bucket string) ([]string, error) {
			info, err := store.GetBucket(ctx, bucket)
			return info.PublicPrefixes, err
		}),
	}, &cobra.Command{
		Use:     "remove BUCKET",
		Aliases: []string{"rm"},
		Short:   "Make every key of the bucket private",
		Args:    expectArguments(1, 1),
		RunE: withBucket(func(ctx context.Context, store *client.Client, bucket string) ([]string, error) {
			return nil, store.SetBucketPolicy(ctx, bucket, nil)
		}),
	})
	return command
}

// confirmAllPublic asks nothing if every key is public already.
func confirmAllPublic(
	ctx context.Context, store *client.Client, bucket string, confirmation *console.Confirmation,
) error {
	info, err := store.GetBucket(ctx, bucket)
	if err != nil || slices.Contains(info.PublicPrefixes, "") {
		return err
	}
	return confirmation.ConfirmPreview(ctx, map[string]any{"bucket": bucket, "object_count": info.ObjectCount},
		fmt.Sprintf("This lets anyone get every key of bucket %s without credentials: its %s, and all later ones.",
			bucket, english.Plural(int(info.ObjectCount), "object", "")))
}

func printPublicPrefixes(output *console.Printer, bucket string, prefixes []string) error {
	result := map[string]any{"bucket": bucket, "public_prefixes": append([]string{}, prefixes...)}
	return output.PrintResult(result, func(text io.Writer) {
		if len(prefixes) == 0 {
			fmt.Fprintf(text, "Bucket %s has no public keys\n", bucket)
		}
		for _, prefix := range prefixes {
			fmt.Fprintf(text, "Anyone may get %s\n", console.QuoteIfUnprintable(bucket+"/"+prefix+"*"))
		}
	})
}
