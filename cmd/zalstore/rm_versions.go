package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

// deleteVersion fails for an absent version, whose ID is probably mistyped.
func deleteVersion(
	ctx context.Context, store *client.Client, bucket, key string, options client.DeleteOptions, output *console.Printer,
) error {
	_, err := store.HeadVersion(ctx, bucket, key, options.VersionID)
	if _, isMarker := errors.AsType[*client.DeleteMarkerError](err); err != nil && !isMarker {
		return err
	}
	deleted, err := store.DeleteObject(ctx, bucket, key, &options)
	if err != nil {
		return err
	}
	kind := "version"
	if deleted.IsDeleteMarker {
		kind = "delete marker"
	}
	result := map[string]any{
		"bucket": bucket, "key": key, "deleted": true, "version_id": deleted.VersionID,
		"delete_marker": deleted.IsDeleteMarker,
	}
	return output.PrintLine(result, "Permanently deleted %s %s of %s",
		kind, deleted.VersionID, formatObjectPath(bucket, key))
}

func deleteAllVersions(
	ctx context.Context, store *client.Client, bucket, key string, options client.DeleteAllVersionsOptions,
	confirmation *console.Confirmation, output *console.Printer,
) error {
	isRecursive, lockedCount := options.Recursive, 0
	options.DryRun, options.OnLocked = true, func(client.ObjectInfo) { lockedCount++ }
	options.OnProgress = func(count int) { console.Progress.ShowMessage(fmt.Sprintf("found %d versions", count)) }
	plan, err := store.DeleteAllVersions(ctx, bucket, key, &options)
	if err != nil {
		return err
	}
	field, selection := "prefix", fmt.Sprintf("every key in bucket %s that starts with %q", bucket, key)
	if !isRecursive {
		field, selection = "key", formatObjectPath(bucket, key)
	}
	if !isRecursive && plan == (client.VersionCounts{}) && lockedCount == 0 {
		// A success would pass for the erasure of a directory.
		return fmt.Errorf("%w: %s has no versions, so nothing was deleted; --recursive selects a prefix",
			client.ErrKeyNotFound, selection)
	}
	newResult := func(counts client.VersionCounts) map[string]any {
		return map[string]any{
			"bucket": bucket, field: key, "version_count": counts.ObjectCount, "version_bytes": counts.Bytes,
			"delete_marker_count": counts.DeleteMarkerCount,
		}
	}
	preview := fmt.Sprintf("This permanently deletes %s: the whole history of %s.", formatVersionCounts(plan), selection)
	planResult := newResult(plan)
	if lockedCount > 0 {
		planResult["locked_count"] = lockedCount
		preview = fmt.Sprintf("This permanently deletes %s of %s.\nObject Lock protects %s. "+
			"Those remain, and so does the latest version of their keys.",
			formatVersionCounts(plan), selection, english.Plural(lockedCount, "other version", ""))
	}
	if err := confirmation.ConfirmPreview(ctx, planResult, preview); err != nil {
		return err
	}
	options.DryRun = false
	options.OnLocked = func(version client.ObjectInfo) {
		result := map[string]any{"locked": newObjectResult(bucket, version)}
		// The command fails in any case.
		_ = output.PrintLine(result, "Kept version %s of %s, which has %s",
			version.VersionID, formatObjectPath(bucket, version.Key), formatLock(version.Lock))
	}
	options.OnProgress = func(count int) {
		console.Progress.ShowMessage(fmt.Sprintf("deleting version %d of %d", count, plan.ObjectCount+plan.DeleteMarkerCount))
	}
	deleted, err := store.DeleteAllVersions(ctx, bucket, key, &options)
	if err != nil {
		// err describes only the first failure, and other deletes may take effect without an acknowledgement.
		return reportPartialEffect(err, "deleted at least %s", formatVersionCounts(deleted))
	}
	return output.PrintLine(newResult(deleted), "Deleted %s", formatVersionCounts(deleted))
}

func formatVersionCounts(counts client.VersionCounts) string {
	return fmt.Sprintf("%s (%s) and %s", english.Plural(counts.ObjectCount, "version", ""),
		humanize.IBytes(uint64(counts.Bytes)), english.Plural(counts.DeleteMarkerCount, "delete marker", ""))
}
