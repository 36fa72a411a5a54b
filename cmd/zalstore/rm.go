package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/transfer"
	"github.com/zalvora/zalstore/internal/protocol"
)

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm BUCKET/KEY",
		Short: "Delete an object, or all objects with a prefix",
		Long: `Delete an object. As in S3, deleting a key that does not exist succeeds, unless
it names a directory of other keys, which needs --recursive.

In a bucket with versioning, this adds delete markers, which 'zalstore undelete'
removes. --version-id and --all-versions delete permanently, except for
the versions that Object Lock protects.`,
		Example: `  zalstore rm photos/2026/cat.jpg
  zalstore rm --recursive photos/2026/
  zalstore rm --recursive --all-versions photos/users/42/`,
		Args: expectArguments(1, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	confirmation := console.AddYesFlag(command, output)
	var options client.DeleteOptions
	addIfMatchFlag(command, &options.Condition)
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete every key that starts with KEY, after a preview")
	command.MarkFlagsMutuallyExclusive("recursive", "if-match")
	addVersionIDFlag(command, &options.VersionID, "permanently delete this version or delete marker")
	deletesAllVersions := command.Flags().Bool("all-versions", false,
		"permanently delete every version and delete marker, after a preview")
	addBypassFlag(command, &options.BypassGovernance)
	command.MarkFlagsMutuallyExclusive("version-id", "recursive")
	command.MarkFlagsMutuallyExclusive("all-versions", "version-id")
	command.MarkFlagsMutuallyExclusive("all-versions", "if-match")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		switch bucket, key, err := parseSelectionPath(arguments[0], *isRecursive); {
		case err != nil:
			return err
		case *deletesAllVersions:
			selection := client.DeleteAllVersionsOptions{Recursive: *isRecursive, BypassGovernance: options.BypassGovernance}
			return deleteAllVersions(ctx, store, bucket, key, selection, confirmation, output)
		case *isRecursive:
			return deletePrefix(ctx, store, bucket, key, confirmation, output)
		case options.VersionID != "":
			return deleteVersion(ctx, store, bucket, key, options, output)
		default:
			return deleteKey(ctx, store, bucket, key, options, output)
		}
	})
	return command
}

func deleteKey(
	ctx context.Context, store *client.Client, bucket, key string, options client.DeleteOptions, output *console.Printer,
) error {
	// The condition "*" makes the outcome say whether the key existed.
	isConditional := options.Condition.IfMatch != ""
	options.Condition.IfMatch = cmp.Or(options.Condition.IfMatch, "*")
	deleted, err := store.DeleteObject(ctx, bucket, key, &options)
	if !isConditional && errors.Is(err, client.ErrKeyNotFound) {
		if err = abortEarlierWrites(ctx, store, bucket, key); err == nil {
			deleted, err = store.DeleteObject(ctx, bucket, key, &options) // One of them may have committed meanwhile.
		}
	}
	result, path := map[string]any{"bucket": bucket, "key": key, "deleted": err == nil}, formatObjectPath(bucket, key)
	switch {
	case err == nil && deleted.IsDeleteMarker:
		result["version_id"], result["delete_marker"] = deleted.VersionID, true
		return output.PrintLine(result, "Deleted %s with the delete marker %s", path, deleted.VersionID)
	case err == nil:
		return output.PrintLine(result, "Deleted %s", path)
	case isConditional || !errors.Is(err, client.ErrKeyNotFound):
		return err
	}
	prefix := strings.TrimSuffix(key, "/") + "/"
	for _, err := range store.ListAll(ctx, bucket, prefix) {
		if err != nil {
			return err
		}
		return fmt.Errorf("%w: %s is no object, so nothing was deleted; --recursive deletes the keys below %s",
			client.ErrKeyNotFound, path, formatObjectPath(bucket, prefix))
	}
	return output.PrintLine(result, "%s does not exist; nothing was deleted", path)
}

// maxVersionID is above the ID of every version.
var maxVersionID = client.VersionID(strings.Repeat("f", protocol.VersionIDLength))

// abortEarlierWrites ends the undecided puts of key, which a refused delete does not (R4). It deletes an absent
// version, because an unconditional delete of the key would add a marker, and could replace a null version.
func abortEarlierWrites(ctx context.Context, store *client.Client, bucket, key string) error {
	err := store.Delete(ctx, bucket, key, &client.DeleteOptions{
		VersionID: client.NullVersionID, IfUnversioned: true, Condition: client.Condition{IfAbsent: true},
	})
	switch {
	case errors.Is(err, client.ErrBucketVersioned):
		return store.Delete(ctx, bucket, key, &client.DeleteOptions{VersionID: maxVersionID})
	case errors.Is(err, client.ErrPreconditionFailed):
		return nil // The key exists now, and whichever delete removes it aborts the other puts.
	default:
		return err
	}
}

var deleteEffects = map[client.Versioning]string{
	client.VersioningOff:       "permanently deletes",
	client.VersioningEnabled:   "adds delete markers to",
	client.VersioningSuspended: "deletes, permanently for null versions,",
}

func deletePrefix(
	ctx context.Context, store *client.Client, bucket, prefix string,
	confirmation *console.Confirmation, output *console.Printer,
) error {
	info, err := store.GetBucket(ctx, bucket)
	if err != nil {
		return err
	}
	if err := store.WaitForPendingPuts(ctx, bucket, prefix); err != nil {
		return err
	}
	objectCount, totalBytes, err := transfer.MeasurePrefix(ctx, store, bucket, prefix)
	if err != nil {
		return err
	}
	plan := map[string]any{"bucket": bucket, "prefix": prefix, "object_count": objectCount, "object_bytes": totalBytes}
	preview := fmt.Sprintf("This %s %s (%s): every key in bucket %s that starts with %q.", deleteEffects[info.Versioning],
		english.Plural(objectCount, "object", ""), humanize.IBytes(totalBytes), bucket, prefix)
	if err := confirmation.ConfirmPreview(ctx, plan, preview); err != nil {
		return err
	}
	deletedCount, err := transfer.DeletePrefix(ctx, store, bucket, prefix, func(count int) {
		console.Progress.ShowMessage(fmt.Sprintf("deleting object %d of %d", count, objectCount))
	})
	if err != nil && (deletedCount > 0 || errors.Is(err, client.ErrOutcomeUnknown)) {
		return reportPartialEffect(err, "deleted at least %d of %d objects", deletedCount, objectCount)
	} else if err != nil {
		return err
	}
	result := map[string]any{"bucket": bucket, "prefix": prefix, "deleted_count": deletedCount}
	return output.PrintLine(result, "Deleted %s", english.Plural(deletedCount, "object", ""))
}
