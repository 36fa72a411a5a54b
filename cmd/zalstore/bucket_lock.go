package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/operator"
)

type bucketLockResult struct {
	Bucket       string `json:"bucket"`
	IsEnabled    bool   `json:"enabled"`
	DefaultMode  string `json:"default_mode,omitempty"`
	DefaultDays  int    `json:"default_days,omitempty"`
	DefaultYears int    `json:"default_years,omitempty"`
	IsSuspended  bool   `json:"removals_suspended,omitempty"`
}

func formatDefaultRetention(retention client.DefaultRetention) string {
	switch {
	case retention.Mode == client.RetentionNone:
		return "no default retention"
	case retention.Years != 0:
		return fmt.Sprintf("%v retention of %s", retention.Mode, english.Plural(retention.Years, "year", ""))
	default:
		return fmt.Sprintf("%v retention of %s", retention.Mode, english.Plural(retention.Days, "day", ""))
	}
}

func printBucketLock(output *console.Printer, bucket string, lock client.BucketLock) error {
	result, retention := bucketLockResult{Bucket: bucket, IsEnabled: lock.IsEnabled}, lock.DefaultRetention
	if !lock.IsEnabled {
		return output.PrintLine(result, "Bucket %s does not have Object Lock", bucket)
	}
	if retention.Mode != client.RetentionNone {
		result.DefaultMode, result.DefaultDays, result.DefaultYears = retention.Mode.String(), retention.Days, retention.Years
	}
	var suspension string
	if result.IsSuspended = lock.IsSuspended; lock.IsSuspended {
		suspension = "; removals are suspended until 'zalstore bucket lock resume'"
	}
	return output.PrintLine(result, "Bucket %s has Object Lock, and new versions get %s%s",
		bucket, formatDefaultRetention(retention), suspension)
}

// bucketLockChange changes the Object Lock of bucket, and updates bucket.Lock.
type bucketLockChange func(ctx context.Context, store *client.Client, bucket *client.BucketInfo) error

func newBucketLockCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := newParentCommand("lock", "Enable and show a bucket's Object Lock, and set its default retention")
	addCommand := func(name, description string) *cobra.Command {
		added := &cobra.Command{Use: name + " BUCKET", Short: description, Args: expectArguments(1, 1)}
		command.AddCommand(added)
		return added
	}
	runChange := func(change bucketLockChange) runFunction {
		return cluster.withBucket(func(ctx context.Context, store *client.Client, name string) error {
			bucket, err := store.GetBucket(ctx, name)
			if err == nil && change != nil {
				err = change(ctx, store, &bucket)
			}
			if err != nil {
				return err
			}
			return printBucketLock(output, name, bucket.Lock)
		})
	}
	addCommand("show", "Show whether Object Lock is enabled, and the default retention").RunE = runChange(nil)

	enable := addCommand("enable", "Enable Object Lock and versioning, for good")
	enable.RunE = runChange(newLockEnabling(console.AddYesFlag(enable, output)))

	var retention client.DefaultRetention
	setDefault := addCommand("set-default", "Set the retention of new versions whose write has none")
	setDefault.Example = `  zalstore bucket lock set-default photos --mode governance --days 30`
	addRetentionModeFlag(setDefault, &retention.Mode)
	setDefault.Flags().IntVar(&retention.Days, "days", 0, "`number` of days from a version's date")
	setDefault.Flags().IntVar(&retention.Years, "years", 0, "`number` of years from a version's date")
	setting.IgnoreVariables(setDefault.Flags(), "days", "years")
	setDefault.MarkFlagsMutuallyExclusive("days", "years")
	setDefault.MarkFlagsOneRequired("days", "years")
	setDefault.MarkFlagsOneRequired("mode")
	setDefault.RunE = runChange(newDefaultChange(&retention, console.AddYesFlag(setDefault, output)))
	addCommand("remove-default", "Give new versions no retention unless their write has one").RunE =
		runChange(newDefaultChange(&client.DefaultRetention{}, nil))

	resume := addCommand("resume", "Allow the removal of versions again after a restore")
	resume.RunE = newRemovalResumption(cluster, console.AddYesFlag(resume, output), output)
	return command
}

func newLockEnabling(confirmation *console.Confirmation) bucketLockChange {
	return func(ctx context.Context, store *client.Client, bucket *client.BucketInfo) error {
		if bucket.Lock.IsEnabled {
			return nil
		}
		preview := fmt.Sprintf("Bucket %s then keeps Object Lock and versioning for good. Its existing versions get no lock.",
			bucket.Name)
		if err := confirmation.ConfirmPreview(ctx, map[string]string{"bucket": bucket.Name}, preview); err != nil {
			return err
		}
		if err := store.SetVersioning(ctx, bucket.Name, client.VersioningEnabled); err != nil {
			return err
		}
		if err := store.SetBucketLock(ctx, bucket.Name, client.DefaultRetention{}); err != nil {
			return reportPartialEffect(err, "enabled versioning")
		}
		bucket.Lock.IsEnabled = true
		return nil
	}
}

// newDefaultChange reads retention when it runs, and uses confirmation only for client.RetentionCompliance.
func newDefaultChange(retention *client.DefaultRetention, confirmation *console.Confirmation) bucketLockChange {
	return func(ctx context.Context, store *client.Client, bucket *client.BucketInfo) error {
		if !bucket.Lock.IsEnabled {
			return fmt.Errorf("%w: run 'zalstore bucket lock enable %s' first", client.ErrLockNotEnabled, bucket.Name)
		}
		if retention.Mode == client.RetentionCompliance {
			preview := fmt.Sprintf("New versions in bucket %s then get %s. Nobody can remove one earlier, "+
				"even if the cluster is full.", bucket.Name, formatDefaultRetention(*retention))
			if err := confirmation.ConfirmPreview(ctx, map[string]string{"bucket": bucket.Name}, preview); err != nil {
				return err
			}
		}
		bucket.Lock.DefaultRetention = *retention
		return store.SetBucketLock(ctx, bucket.Name, *retention)
	}
}

func newRemovalResumption(
	cluster *clusterFlags, confirmation *console.Confirmation, output *console.Printer,
) runFunction {
	return cluster.withCellList(func(ctx context.Context, cells operator.CellList, arguments []string) error {
		bucket, err := parseBucketPath(arguments[0])
		if err != nil {
			return err
		}
		result := map[string]string{"bucket": bucket}
		preview := fmt.Sprintf("Versions in bucket %s can then be removed unless their present locks protect them.\n"+
			"Set the legal holds and retentions again that the cluster has lost, before you continue.", bucket)
		if err := confirmation.ConfirmPreview(ctx, result, preview); err != nil {
			return err
		}
		if err := cells[0].ResumeRemovals(ctx, bucket); err != nil {
			return err
		}
		return output.PrintLine(result, "Versions in bucket %s can be removed again", bucket)
	})
}
