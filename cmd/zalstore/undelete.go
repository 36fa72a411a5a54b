package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

// maxPreviewedKeys bounds the keys that a preview names. --dry-run prints all.
const maxPreviewedKeys = 10

func newUndeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undelete BUCKET/KEY",
		Short: "Restore a key or a prefix of a versioned bucket to an earlier time",
		Long: `Make the versions from the time --at current again, after a preview. Keys that were
changed after the time --until are left alone. Without --at, a deleted key gets its
newest version back.

A deleted key is restored by removing its delete markers, and an overwritten one by
a copy. No content is removed. To do only the remaining work of an interrupted run,
repeat the command. An age names another time in each run, so --recursive accepts
one only with --dry-run.

It prints one line for each key, then the totals. --json prints JSON lines.`,
		Example: `  zalstore undelete photos/2026/cat.jpg
  zalstore undelete --recursive photos/albums/7/ --at 2026-05-01T09:30:00Z --until 2026-05-01T09:45:00Z
  zalstore undelete --recursive photos --at 45m --until 30m --dry-run`,
		Args: expectArguments(1, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	run := undeleteRun{output: output, confirmation: console.AddYesFlag(command, output)}
	flags, options := command.Flags(), &run.options
	flags.BoolVarP(&options.Recursive, "recursive", "r", false, "restore every key that starts with KEY; needs --at")
	flags.Var(&run.at, "at",
		"restore the state of this time: 2026-05-01T09:30:00Z, or an age such as 45m")
	flags.Var(&run.until, "until",
		"leave the keys that were changed after this time; required with --at")
	flags.BoolVar(&options.DeleteNewer, "delete-newer", false, "add a delete marker to keys that did not exist at --at")
	flags.BoolVar(&options.KeepMarkers, "keep-markers", false, "copy deleted keys too, which gives them a new date")
	flags.BoolVar(&options.DryRun, "dry-run", false, "print every step, and change nothing")
	setting.IgnoreVariables(flags, "at", "until", "delete-newer", "keep-markers")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) (err error) {
		options.At, options.Until = run.at.Time, run.until.Time
		if err = run.validateTimes(); err != nil {
			return err
		}
		if run.bucket, run.key, err = parseSelectionPath(arguments[0], options.Recursive); err != nil {
			return err
		}
		run.store = store
		if err = run.restoreKeys(ctx); errors.Is(err, client.ErrVersioningNotEnabled) {
			return fmt.Errorf("%w; undelete needs 'zalstore bucket versioning enable %s', and restores only what was "+
				"deleted or overwritten while versioning was enabled", err, run.bucket)
		}
		return err
	})
	return command
}

type undeleteRun struct {
	store        *client.Client
	bucket, key  string
	options      client.UndeleteOptions
	output       *console.Printer
	confirmation *console.Confirmation
	at, until    setting.PastTime
}

// validateTimes refuses flags under which a repetition of the command would revert other changes than this run.
func (r *undeleteRun) validateTimes() error {
	switch options := r.options; {
	case options.At.IsZero() && (options.Recursive || options.DeleteNewer):
		return newUsageError("--recursive and --delete-newer need --at, a time just before the mistake")
	case !options.At.IsZero() && options.Until.IsZero():
		return newUsageError("--at needs --until, a time just after the mistake; for every change up to now, "+
			"run it with%s --until %s", r.formatAbsoluteTimes(), formatTimeFlag(time.Now().Truncate(time.Millisecond)))
	case options.Recursive && !options.DryRun && r.hasRelativeTime():
		return newUsageError("an age would name a later time if the command had to be repeated: run it with%s",
			r.formatAbsoluteTimes())
	default:
		return nil
	}
}

func (r *undeleteRun) hasRelativeTime() bool {
	return r.at.IsRelative || r.until.IsRelative
}

func formatTimeFlag(instant time.Time) string {
	return instant.UTC().Format(time.RFC3339Nano)
}

// formatRepetition returns the instruction for a repetition with this run's times.
func (r *undeleteRun) formatRepetition() string {
	if r.hasRelativeTime() {
		return "repeat the command with" + r.formatAbsoluteTimes()
	}
	return "repeat the command"
}

// formatAbsoluteTimes returns the flags that replace the ages on the command line, each after a space.
func (r *undeleteRun) formatAbsoluteTimes() string {
	text := ""
	if r.at.IsRelative {
		text += " --at " + formatTimeFlag(r.at.Time)
	}
	if r.until.IsRelative {
		text += " --until " + formatTimeFlag(r.until.Time)
	}
	return text
}

func (r *undeleteRun) restoreKeys(ctx context.Context) error {
	if !r.options.DryRun {
		plan, preview, err := r.buildPreview(ctx)
		if err != nil {
			return err
		}
		if countChangedKeys(plan) == 0 && plan.KeyCounts[client.UndeleteSkipUnreadable] == 0 {
			return r.reportNoChange(ctx, plan)
		}
		// A killed run prints no error, so the instruction precedes the first change.
		preview += "\nIf it is interrupted, " + r.formatRepetition()
		if err := r.confirmation.ConfirmPreview(ctx, r.newTotalsResult(plan), preview); err != nil {
			return err
		}
	}
	options := r.options
	options.OnStep = r.printStep
	result, err := r.store.Undelete(ctx, r.bucket, r.key, &options)
	changedKeys := english.Plural(countChangedKeys(result), "key", "")
	switch {
	case err != nil && options.DryRun:
		return err
	case err != nil:
		return reportPartialEffect(err, "restored at least %s; %s for the rest", changedKeys, r.formatRepetition())
	case options.DryRun:
		return r.printTotals("Would restore "+changedKeys, result)
	default:
		return r.printTotals("Restored "+changedKeys, result)
	}
}

func (r *undeleteRun) buildPreview(ctx context.Context) (client.UndeleteResult, string, error) {
	var examples strings.Builder
	options, stepCount := r.options, 0
	options.DryRun = true
	options.OnStep = func(step client.UndeleteStep) error {
		if stepCount++; stepCount <= maxPreviewedKeys {
			examples.WriteString(formatUndeleteStep(step) + "\n")
		}
		console.Progress.ShowMessage(fmt.Sprintf("found %d changed keys", stepCount))
		return nil
	}
	plan, err := r.store.Undelete(ctx, r.bucket, r.key, &options)
	if stepCount > maxPreviewedKeys {
		fmt.Fprintf(&examples, "and %d more, which --dry-run lists\n", stepCount-maxPreviewedKeys)
	}
	title := "This restores " + english.Plural(countChangedKeys(plan), "key", "")
	return plan, examples.String() + r.formatTotals(title, plan), err
}

// reportNoChange fails for a path that selects no version, which is probably misspelled, and for a single key that has
// no object to restore.
func (r *undeleteRun) reportNoChange(ctx context.Context, plan client.UndeleteResult) error {
	path := formatObjectPath(r.bucket, r.key)
	if !r.options.Recursive && !r.options.DeleteNewer && plan.KeyCounts[client.UndeleteSkipNewer] > 0 {
		return fmt.Errorf("%w: %s has no object from that time; see 'zalstore ls --versions'",
			client.ErrVersionNotFound, path)
	}
	for first, err := range r.store.ListAllVersions(ctx, r.bucket, r.key) {
		if err != nil {
			return err
		}
		if r.options.Recursive || first.Key == r.key {
			return r.printTotals("Nothing to restore", plan)
		}
		break
	}
	return fmt.Errorf("%w: %s has no versions", client.ErrKeyNotFound, path)
}

func formatUndeleteStep(step client.UndeleteStep) string {
	return fmt.Sprintf("%-15s %-32s  %s", step.Action, step.Object.VersionID, console.QuoteIfUnprintable(step.Object.Key))
}

func (r *undeleteRun) printStep(step client.UndeleteStep) error {
	result := map[string]any{"action": step.Action, "bucket": r.bucket, "key": step.Object.Key}
	if step.Object.VersionID != "" {
		result["version_id"] = step.Object.VersionID
	}
	return r.output.PrintLine(result, "%s", formatUndeleteStep(step))
}

func countChangedKeys(result client.UndeleteResult) int {
	counts := result.KeyCounts
	return counts[client.UndeleteUnmark] + counts[client.UndeleteCopy] + counts[client.UndeleteDelete]
}

func (r *undeleteRun) newTotalsResult(result client.UndeleteResult) map[string]any {
	return map[string]any{
		"bucket": r.bucket, "restored_count": countChangedKeys(result), "key_counts": result.KeyCounts,
		"copied_bytes": result.CopiedBytes,
	}
}

func (r *undeleteRun) printTotals(title string, result client.UndeleteResult) error {
	return r.output.PrintLine(r.newTotalsResult(result), "%s", r.formatTotals(title, result))
}

func (r *undeleteRun) formatTotals(title string, result client.UndeleteResult) string {
	lines := []string{title + " in bucket " + r.bucket}
	if !r.options.At.IsZero() {
		lines[0] += ", to the state of " + console.FormatPreciseTime(r.options.At)
	}
	addCount := func(action client.UndeleteAction, description string) {
		if count := result.KeyCounts[action]; count > 0 {
			lines = append(lines, fmt.Sprintf("  %d %s", count, description))
		}
	}
	addCount(client.UndeleteUnmark, "by removing delete markers")
	addCount(client.UndeleteCopy, "by copying an earlier version ("+humanize.IBytes(uint64(result.CopiedBytes))+")")
	addCount(client.UndeleteDelete, "by adding a delete marker")
	addCount(client.UndeleteSkipNewer, "skipped: no object from that time")
	addCount(client.UndeleteSkipUnknown, "skipped: may have existed at that time")
	addCount(client.UndeleteSkipChanged, "skipped: changed after --until, or since the listing")
	addCount(client.UndeleteSkipUnreadable, "skipped: the earlier version is unreadable")
	return strings.Join(lines, "\n")
}
