package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

type lifecycleCommands struct {
	cluster *clusterFlags
	output  *console.Printer
}

// lifecycleUpdate modifies lifecycle. ruleIDs are the arguments that follow the bucket.
type lifecycleUpdate func(ctx context.Context, bucket string, ruleIDs []string, lifecycle *client.Lifecycle) error

func newBucketLifecycleCommand(cluster *clusterFlags, output *console.Printer) *cobra.Command {
	command := newParentCommand("lifecycle", "Show and change the rules by which content expires or becomes stripes")
	c := lifecycleCommands{cluster, output}
	command.AddCommand(c.newAddCommand(), c.newResumeCommand(), &cobra.Command{
		Use:   "show BUCKET",
		Short: "List the bucket's rules",
		Args:  expectArguments(1, 1),
		RunE:  cluster.withBucket(c.showRules),
	}, &cobra.Command{
		Use:     "remove BUCKET RULE_ID...",
		Aliases: []string{"rm"},
		Short:   "Remove rules, which expire nothing from then on",
		Args:    cobra.MinimumNArgs(2),
		RunE:    c.withUpdate(removeRules),
	})
	return command
}

func (c lifecycleCommands) showRules(ctx context.Context, store *client.Client, bucket string) error {
	lifecycle, err := store.GetLifecycle(ctx, bucket)
	if err != nil {
		return err
	}
	return c.output.PrintLine(describeLifecycle(bucket, lifecycle), "%s", formatLifecycle(bucket, lifecycle))
}

func (c lifecycleCommands) withUpdate(update lifecycleUpdate) runFunction {
	return c.cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, err := parseBucketPath(arguments[0])
		if err != nil {
			return err
		}
		return c.updateRules(ctx, store, bucket, func(lifecycle *client.Lifecycle) error {
			return update(ctx, bucket, arguments[1:], lifecycle)
		})
	})
}

func (c lifecycleCommands) updateRules(
	ctx context.Context, store *client.Client, bucket string, update func(*client.Lifecycle) error,
) error {
	if err := store.UpdateLifecycle(ctx, bucket, update); err != nil {
		return err
	}
	return reportPartialEffect(c.showRules(ctx, store, bucket), "the rules were stored, but not read back")
}

func (c lifecycleCommands) newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add BUCKET RULE_ID",
		Short: "Add a rule, or replace the one with that ID",
		Example: `  zalstore bucket lifecycle add photos exports --prefix exports/ --expire-after 7d
  zalstore bucket lifecycle add photos old --all-keys --transition-after 30d
  zalstore bucket lifecycle add photos undo --all-keys --expire-noncurrent-after 30d --remove-delete-markers`,
		Args: expectArguments(2, 2),
	}
	flags, confirmation := addRuleFlags(command), console.AddYesFlag(command, c.output)
	command.RunE = c.withUpdate(func(ctx context.Context, bucket string, ids []string, lifecycle *client.Lifecycle) error {
		rule, err := flags.buildRule(ids[0])
		if err != nil {
			return err
		}
		if index := findRule(lifecycle, rule.ID); index >= 0 {
			lifecycle.Rules[index] = rule
		} else {
			lifecycle.Rules = append(lifecycle.Rules, rule)
		}
		return confirmRules(ctx, confirmation, bucket, rule)
	})
	return command
}

func (c lifecycleCommands) newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume BUCKET",
		Short: "End the suspension of the rules that follows a restore",
		Args:  expectArguments(1, 1),
	}
	confirmation := console.AddYesFlag(command, c.output)
	command.RunE = c.withUpdate(func(ctx context.Context, bucket string, _ []string, lifecycle *client.Lifecycle) error {
		if !lifecycle.Suspended {
			return nil
		}
		lifecycle.Suspended = false
		return confirmRules(ctx, confirmation, bucket, lifecycle.Rules...)
	})
	return command
}

func confirmRules(
	ctx context.Context, confirmation *console.Confirmation, bucket string, rules ...client.LifecycleRule,
) error {
	lifecycle := client.Lifecycle{Rules: rules}
	return confirmation.ConfirmPreview(ctx, describeLifecycle(bucket, lifecycle),
		formatLifecycle(bucket, lifecycle)+"\nThis includes what the bucket holds now, and starts at once.")
}

func removeRules(_ context.Context, bucket string, ruleIDs []string, lifecycle *client.Lifecycle) error {
	for _, id := range ruleIDs {
		index := findRule(lifecycle, id)
		if index < 0 {
			return fmt.Errorf("lifecycle rule %q of bucket %s: %w", id, bucket, client.ErrNotFound)
		}
		lifecycle.Rules = slices.Delete(lifecycle.Rules, index, index+1)
	}
	return nil
}

// findRule returns the index of the rule with id, or -1.
func findRule(lifecycle *client.Lifecycle, id string) int {
	return slices.IndexFunc(lifecycle.Rules, func(rule client.LifecycleRule) bool { return rule.ID == id })
}
