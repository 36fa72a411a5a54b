package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

// lockResult is the JSON form of a client.ObjectLock.
type lockResult struct {
	Mode        string    `json:"mode,omitempty"`
	RetainUntil time.Time `json:"retain_until,omitzero"`
	LegalHold   bool      `json:"legal_hold,omitempty"`
}

func newLockResult(lock client.ObjectLock) lockResult {
	result := lockResult{LegalHold: lock.HasLegalHold}
	if lock.Retention.Mode != client.RetentionNone {
		result.Mode, result.RetainUntil = lock.Retention.Mode.String(), lock.Retention.Until.UTC()
	}
	return result
}

func formatRetention(retention client.Retention) string {
	if retention.Mode == client.RetentionNone {
		return "no retention"
	}
	return fmt.Sprintf("%v retention until %s", retention.Mode, protocol.FormatDate(retention.Until.UnixMilli()))
}

func formatLock(lock client.ObjectLock) string {
	if lock.HasLegalHold {
		return "a legal hold and " + formatRetention(lock.Retention)
	}
	return "no legal hold and " + formatRetention(lock.Retention)
}

// lockCommands holds what the subcommands of 'lock' share.
type lockCommands struct {
	cluster   *clusterFlags
	output    *console.Printer
	versionID client.VersionID
}

// lockChange changes the lock of the version with id.
type lockChange func(ctx context.Context, store *client.Client, bucket, key string, id client.VersionID) error

func newLockCommand() *cobra.Command {
	command := newParentCommand("lock", "Show and set the retention and the legal hold of a version (Object Lock)")
	c := &lockCommands{cluster: addClusterFlags(command), output: console.AddJSONFlag(command)}
	addVersionIDFlag(command, &c.versionID, "use this version instead of the current one")
	setLegalHold := func(isOn bool) lockChange {
		return func(ctx context.Context, store *client.Client, bucket, key string, id client.VersionID) error {
			_, err := store.SetLegalHold(ctx, bucket, key, id, isOn)
			return err
		}
	}
	command.AddCommand(
		c.newCommand("show", "Show a version's retention and legal hold", nil),
		c.newCommand("hold", "Keep a version from being removed until it is released", setLegalHold(true)),
		c.newCommand("release", "Remove a version's legal hold", setLegalHold(false)),
		c.newRetainCommand(), c.newRemoveRetentionCommand(), c.newDiscardCommand())
	return command
}

// newCommand returns a command that calls change, unless that is nil, and prints the lock.
func (c *lockCommands) newCommand(name, description string, change lockChange) *cobra.Command {
	run := func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, key, err := parseObjectPath(arguments[0])
		if err != nil {
			return err
		}
		info, err := store.HeadVersion(ctx, bucket, key, c.versionID)
		if err == nil && change != nil {
			if err := change(ctx, store, bucket, key, info.VersionID); err != nil {
				return err
			}
			if info, err = store.HeadVersion(ctx, bucket, key, info.VersionID); err != nil {
				return reportPartialEffect(err, "changed the lock")
			}
		}
		if err != nil {
			return err
		}
		subject := formatObjectPath(bucket, key)
		if info.VersionID != "" {
			subject = fmt.Sprintf("Version %s of %s", info.VersionID, subject)
		}
		return c.output.PrintLine(newObjectResult(bucket, info), "%s has %s", subject, formatLock(info.Lock))
	}
	return &cobra.Command{
		Use: name + " BUCKET/KEY", Short: description, Args: expectArguments(1, 1), RunE: c.cluster.withStore(run),
	}
}

func (c *lockCommands) newRetainCommand() *cobra.Command {
	var options client.RetentionOptions
	var getRetention func() (client.Retention, error)
	var confirmation *console.Confirmation
	command := c.newCommand("retain", "Keep a version from being removed before a date",
		func(ctx context.Context, store *client.Client, bucket, key string, id client.VersionID) error {
			retention, err := getRetention()
			if err == nil && retention.Mode == client.RetentionCompliance {
				preview := fmt.Sprintf("This gives %s %s. Nobody can remove the version or shorten its retention before then.",
					formatObjectPath(bucket, key), formatRetention(retention))
				err = confirmation.ConfirmPreview(ctx, newLockResult(client.ObjectLock{Retention: retention}), preview)
			}
			if options.VersionID = id; err == nil {
				_, err = store.SetRetention(ctx, bucket, key, retention, &options)
			}
			return err
		})
	command.Example = `  zalstore lock retain photos/2026/cat.jpg --mode governance --retain-for 30d`
	getRetention, confirmation = addRetentionFlags(command), console.AddYesFlag(command, c.output)
	addBypassFlag(command, &options.BypassGovernance)
	command.MarkFlagsOneRequired("retain-until", "retain-for")
	return command
}

func (c *lockCommands) newRemoveRetentionCommand() *cobra.Command {
	var options client.RetentionOptions
	command := c.newCommand("remove-retention", "Remove a retention that has ended, or that the bypass overrides",
		func(ctx context.Context, store *client.Client, bucket, key string, id client.VersionID) error {
			options.VersionID = id
			_, err := store.SetRetention(ctx, bucket, key, client.Retention{}, &options)
			return err
		})
	addBypassFlag(command, &options.BypassGovernance)
	return command
}

func (c *lockCommands) newDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "discard BUCKET/KEY --version-id ID",
		Short: "Remove a protected version whose content is lost",
		Long: `Remove a version that 'fsck' lists as lost or recoverable, although Object Lock
protects it. It would block 'retained release', the move of its slot and the
removal of its volumes. This needs the cluster secret, and is refused while any
replica may be intact.`,
		Args: expectArguments(1, 1),
	}
	confirmation := console.AddYesFlag(command, c.output)
	command.RunE = c.cluster.withCellList(func(ctx context.Context, cells operator.CellList, arguments []string) error {
		bucket, key, err := parseObjectPath(arguments[0])
		if err != nil {
			return err
		} else if c.versionID == "" {
			return newUsageError("--version-id is required")
		}
		id, path := string(c.versionID), formatObjectPath(bucket, key)
		report, err := fsck.InspectOrFailFast(ctx, cells, bucket, key, id)
		if err != nil {
			return err
		} else if err := report.CheckIsLost(); err != nil {
			return err
		}
		preview := fmt.Sprintf("This permanently removes version %s of %s despite its lock, because its content is lost.",
			id, path)
		if report.Availability == fsck.AvailabilityRecoverable {
			preview += "\nA volume may retain that content: run 'zalstore retained recover' first."
		}
		result := map[string]string{"bucket": bucket, "key": key, "version_id": id}
		if err := confirmation.ConfirmPreview(ctx, result, preview); err != nil {
			return err
		}
		err = cells.CallOwner(ctx, cells[0].Client, func(admin *operator.Client) error {
			return fsck.DiscardLostVersion(ctx, admin, bucket, key, id)
		})
		if err != nil {
			return err
		}
		return c.output.PrintLine(result, "Discarded version %s of %s", id, path)
	})
	return command
}
