package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
)

func newBucketPolicyCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := newParentCommand("policy", "Show and change the keys that anyone may get through a gateway")
	withBucket := func(run func(context.Context, *client.Client, string) error) runFunction {
		return cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
			bucket, err := parseBucketPath(arguments[0])
			if err != nil {
				return err
			}
			if err := run(ctx, store, bucket); err != nil {
				return err
			}
			info, err := store.GetBucket(bucketlisting.WithoutUsage(ctx), bucket)
			if err != nil {
				return err
			}
			return printPublicAccess(output, info)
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
	set.RunE = withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
		switch {
		case slices.Contains(*prefixes, ""): // An unset shell variable must not make the whole bucket public.
			return newUsageError("--public-prefix is empty: pass --all-public to make every key public")
		case *isAllPublic == (len(*prefixes) > 0):
			return newUsageError("expected either --public-prefix or --all-public")
		case *isAllPublic:
			if err := confirmAllPublic(ctx, store, bucket, confirmation); err != nil {
				return err
			}
			*prefixes = []string{""}
		}
		return store.SetPublicPrefixes(ctx, bucket, *prefixes...)
	})
	command.AddCommand(set, &cobra.Command{
		Use:   "show BUCKET",
		Short: "List the bucket's public prefixes",
		Args:  expectArguments(1, 1),
		RunE:  withBucket(func(context.Context, *client.Client, string) error { return nil }),
	}, &cobra.Command{
		Use:     "remove BUCKET",
		Aliases: []string{"rm"},
		Short:   "Make every key of the bucket private",
		Args:    expectArguments(1, 1),
		RunE: withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			return store.SetBucketPolicy(ctx, bucket, nil)
		}),
	}, &cobra.Command{
		Use:   "block BUCKET",
		Short: "Turn on every setting of the public access block, which suspends the policy and refuses a new one",
		Args:  expectArguments(1, 1),
		RunE: withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			return store.SetPublicAccessBlock(ctx, bucket, &client.PublicAccessBlock{
				BlockPublicACLs: true, IgnorePublicACLs: true, BlockPublicPolicy: true, RestrictPublicBuckets: true,
			})
		}),
	}, &cobra.Command{
		Use:   "unblock BUCKET",
		Short: "Remove the public access block, so that the bucket's policy applies again",
		Args:  expectArguments(1, 1),
		RunE: withBucket(func(ctx context.Context, store *client.Client, bucket string) error {
			return store.SetPublicAccessBlock(ctx, bucket, nil)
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

func printPublicAccess(output *console.Printer, info client.BucketInfo) error {
	bucket, prefixes, block := info.Name, info.PublicPrefixes, cmp.Or(info.PublicAccessBlock, &client.PublicAccessBlock{})
	result := map[string]any{
		"bucket": bucket, "public_prefixes": append([]string{}, prefixes...),
		"block_public_policy": block.BlockPublicPolicy, "restrict_public_buckets": block.RestrictPublicBuckets,
	}
	return output.PrintResult(result, func(text io.Writer) {
		if block.RestrictPublicBuckets && info.Policy != nil {
			fmt.Fprintln(text, "The public access block suspends the bucket's policy")
		}
		if block.BlockPublicPolicy {
			fmt.Fprintln(text, "The public access block refuses a new policy")
		}
		if len(prefixes) == 0 {
			fmt.Fprintf(text, "Bucket %s has no public keys\n", bucket)
		}
		for _, prefix := range prefixes {
			fmt.Fprintf(text, "Anyone may get %s\n", console.QuoteIfUnprintable(bucket+"/"+prefix+"*"))
		}
	})
}
