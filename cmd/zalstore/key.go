package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
)

func newKeyCommand() *cobra.Command {
	command := newParentCommand("key", "Create, import, list and revoke S3 access keys")
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	command.AddCommand(newKeyCreateCommand(cluster, output), newKeyListCommand(cluster, output),
		newKeyRevokeCommand(cluster, output), newKeyImportCommand(cluster, output))
	return command
}

// accessKeyResult is the JSON form of an access key. Only 'key create' sets Secret.
type accessKeyResult struct {
	ID               string   `json:"access_key_id"`
	Secret           string   `json:"secret_access_key,omitempty"`
	Name             string   `json:"name"`
	ReadBuckets      []string `json:"read"`
	ReadWriteBuckets []string `json:"read_write"`
	// Allowances holds the other grants, each as a value of --allow.
	Allowances []string  `json:"allow"`
	Created    time.Time `json:"created"`
}

func newAccessKeyResult(key client.AccessKey) accessKeyResult {
	result := accessKeyResult{
		ID: key.ID, Name: key.Name, ReadBuckets: []string{}, ReadWriteBuckets: []string{}, Allowances: []string{},
		Created: key.Created.UTC(),
	}
	for _, grant := range key.Grants {
		switch {
		case grant.Actions != 0:
			result.Allowances = append(result.Allowances, grant.Bucket+"="+grant.Actions.String())
		case grant.CanWrite:
			result.ReadWriteBuckets = append(result.ReadWriteBuckets, grant.Bucket)
		default:
			result.ReadBuckets = append(result.ReadBuckets, grant.Bucket)
		}
	}
	return result
}

func (k accessKeyResult) format() string {
	return fmt.Sprintf("%s (%q; read: %s; read-write: %s; allow: %s)", k.ID, k.Name, formatBuckets(k.ReadBuckets),
		formatBuckets(k.ReadWriteBuckets), formatAllowances(k.Allowances))
}

func formatBuckets(buckets []string) string {
	return cmp.Or(strings.Join(buckets, ","), "-")
}

func formatAllowances(allowances []string) string {
	return cmp.Or(strings.Join(allowances, " "), "-")
}

func parseAllowance(text string) (client.Grant, error) {
	bucket, names, _ := strings.Cut(text, "=")
	actions, err := client.ParseActions(names)
	if err != nil {
		return client.Grant{}, newUsageError("--allow is %q, expected BUCKET=ACTION,...: %v", text, err)
	}
	return client.Grant{Bucket: strings.TrimSpace(bucket), Actions: actions}, nil
}

func newKeyCreateCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create an access key and print its secret",
		Example: `  zalstore key create uploader --read-write photos,videos
  zalstore key create cdn --read '*'
  zalstore key create app --allow photos=get,put --allow thumbnails=get,put,delete`,
		Args: expectArguments(1, 1),
	}
	readBuckets := command.Flags().StringSlice("read", nil, "comma-separated `buckets` that the key may read; '*' for all")
	readWriteBuckets := command.Flags().StringSlice("read-write", nil,
		"comma-separated `buckets` that the key may read and write; '*' for all")
	allowances := command.Flags().StringArray("allow", nil,
		"`bucket=actions` that the key may do: all, or some of get, list, put, delete, configure, delete-version "+
			"and administer; may be repeated")
	command.MarkFlagsOneRequired("read", "read-write", "allow")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		var grants []client.Grant
		for index, bucket := range slices.Concat(*readBuckets, *readWriteBuckets) {
			grants = append(grants, client.Grant{Bucket: strings.TrimSpace(bucket), CanWrite: index >= len(*readBuckets)})
		}
		for _, allowance := range *allowances {
			grant, err := parseAllowance(allowance)
			if err != nil {
				return err
			}
			grants = append(grants, grant)
		}
		if len(grants) == 0 {
			return newUsageError("--read and --read-write name no bucket, expected at least one")
		}
		key, err := store.CreateAccessKey(ctx, arguments[0], grants)
		if err != nil {
			return err
		}
		warnAboutAbsentBuckets(ctx, store, grants)
		result := newAccessKeyResult(key)
		result.Secret = key.Secret
		return output.PrintLine(result, "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", key.ID, key.Secret)
	})
	return command
}

// warnAboutAbsentBuckets reports what may be a misspelled grant. It is no error, because a key can create its buckets.
func warnAboutAbsentBuckets(ctx context.Context, store *client.Client, grants []client.Grant) {
	buckets, err := store.ListBuckets(bucketlisting.WithoutConfiguration(ctx))
	if err != nil {
		return // The key exists, so its secret must be printed.
	}
	exists := map[string]bool{"*": true}
	for _, bucket := range buckets {
		exists[bucket.Name] = true
	}
	for _, grant := range grants {
		if !exists[grant.Bucket] {
			fmt.Fprintf(os.Stderr, "Warning: bucket %s does not exist; the grant applies once it is created.\n",
				grant.Bucket)
		}
	}
}

func newKeyListCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the access keys, without their secrets", Args: cobra.NoArgs,
	}
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, _ []string) error {
		keys, err := store.ListAccessKeys(ctx)
		if err != nil {
			return err
		}
		results := make([]accessKeyResult, len(keys))
		for index, key := range keys {
			results[index] = newAccessKeyResult(key)
		}
		return output.PrintResult(results, func(table io.Writer) {
			fmt.Fprintln(table, "ACCESS KEY ID\tNAME\tREAD\tREAD-WRITE\tCREATED\tALLOW")
			for _, key := range results {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", key.ID, console.QuoteIfUnprintable(key.Name),
					formatBuckets(key.ReadBuckets), formatBuckets(key.ReadWriteBuckets), console.FormatTime(key.Created),
					formatAllowances(key.Allowances))
			}
		})
	})
	return command
}

func newKeyRevokeCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ACCESS_KEY_ID", Short: "Revoke an access key on every gateway", Args: expectArguments(1, 1),
	}
	confirmation := console.AddYesFlag(command, output)
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		keys, err := store.ListAccessKeys(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(keys, func(key client.AccessKey) bool { return strings.EqualFold(key.ID, arguments[0]) })
		if index < 0 {
			// An earlier revocation may have reached only some cells.
			id := strings.ToUpper(arguments[0])
			if err := store.RevokeAccessKey(ctx, id); errors.Is(err, client.ErrNotFound) ||
				errors.Is(err, client.ErrInvalidArgument) {
				return fmt.Errorf("%w: no key has the ID %q; see 'zalstore key list'", client.ErrAccessKeyNotFound, arguments[0])
			} else if err != nil {
				return err
			}
			return output.PrintLine(accessKeyResult{ID: id}, "Revoked access key %s in every cell", id)
		}
		key := newAccessKeyResult(keys[index])
		preview := "This permanently revokes access key " + key.format() + " and its presigned URLs."
		if err := confirmation.ConfirmPreview(ctx, key, preview); err != nil {
			return err
		}
		if err := store.RevokeAccessKey(ctx, key.ID); err != nil {
			return err
		}
		return output.PrintLine(key, "Revoked access key %s", key.ID)
	})
	return command
}
