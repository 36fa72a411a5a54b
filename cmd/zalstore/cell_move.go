package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/celldrop"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/slot"
)

func newCellMoveCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "move",
		Short: "Move slots with their content to another cell",
		Long: `Copy the versions and uploads of slots to a cell, and make it their owner. Requests
continue meanwhile, and the slots' writes wait for under a second at the end. The
content passes through this command, which ends with 'zalstore cell drop' for the
slots. Repeat it to continue after an interruption.`,
		Example: `  zalstore cell move --slots 0-255 --to 1 --rate 1GB/s --backup-dir /mnt/backups`,
		Args:    cobra.NoArgs,
	}
	output, flags := console.AddJSONFlag(command), command.Flags()
	confirmation, directory := console.AddYesFlag(command, output), addBackupDirectoryFlag(command)
	slotsText := flags.String("slots", "", "`ranges` of slots from 0 to 4095, such as 0-255,300 (required)")
	number := flags.Uint32("to", 0, "`number` of the cell that gets them (required)")
	rateText := flags.String("rate", "", "limit of the copied content, as a `size` per second (default none)")
	setting.IgnoreVariables(flags, "slots", "to", "rate")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("slots"), command.MarkFlagRequired("to")))
	command.RunE = cluster.withCellList(func(ctx context.Context, cells operator.CellList, _ []string) error {
		slots, err := slot.ParseSet(*slotsText)
		if err != nil {
			return newUsageError("--slots: %v", err)
		}
		rate, isValid := parseRate(*rateText)
		if !isValid && *rateText != "" {
			return newUsageError("--rate is %q, expected a positive size per second such as 200MB/s", *rateText)
		}
		destination, err := cells.FindCell(*number)
		if err != nil {
			return usageError{err}
		}
		plan, err := cell.PlanMoves(ctx, cells, destination, slots)
		if err == nil && len(plan) > 0 {
			err = confirmation.ConfirmPreview(ctx, plan, formatMovePreview(plan, rate))
		}
		for index := 0; err == nil && index < len(plan); index++ {
			err = runPlannedMove(ctx, plan[index], *directory, rate)
		}
		if err != nil {
			return err
		}
		if _, err := dropCopies(ctx, cells, cells, celldrop.Options{Slots: &slots, Backups: *directory}); err != nil {
			return reportPartialEffect(err, "cell %d owns the slots, but a copy remains: repeat the command", destination.Number)
		}
		return output.PrintResult(map[string]any{"moves": append([]cell.PlannedMove{}, plan...)}, func(text io.Writer) {
			fmt.Fprintf(text, "Cell %d owns the slots %v.\n", destination.Number, slots)
		})
	})
	return command
}

func formatMovePreview(plan []cell.PlannedMove, rate uint64) string {
	var lines []string
	for _, move := range plan {
		verb := "moves"
		if move.IsResumed {
			verb = "continues to move"
		}
		line := fmt.Sprintf("This %s the slots %v from cell %d to cell %d: about %s versions with %s", verb, move.Slots,
			move.From, move.To, humanize.Comma(int64(move.VersionCount)), humanize.IBytes(move.ContentBytes))
		if rate > 0 {
			line += fmt.Sprint(", in at least ", time.Duration(move.ContentBytes/rate)*time.Second)
		}
		lines = append(lines, line+".")
	}
	return strings.Join(append(
		lines,
		fmt.Sprintf(
			"Cell %d may hold one election. The slots' writes wait for under a second at the end.", plan[0].To,
		),
	), "\n")
}

func runPlannedMove(ctx context.Context, move cell.PlannedMove, directory backup.Directory, rate uint64) error {
	if err := directory.Prepare(); err != nil {
		return err
	}
	// A backup from before the cell list cannot be restored.
	for _, member := range []operator.Cell{move.Source, move.Destination} {
		report, err := member.GetCellReport(ctx)
		if err == nil && !report.IsListBackedUp {
			_, err = backup.CreateInDirectory(ctx, member.Client, member.Number, directory, console.Progress.ShowMessage)
		}
		if err != nil {
			return fmt.Errorf("back up cell %d: %w", member.Number, err)
		}
	}
	err := cell.Move(ctx, move.Source.Client, move.Destination.Client, move.Slots, cell.MoveOptions{
		BytesPerSecond: rate, OnProgress: func(p cell.Progress) { console.Progress.ShowMessage(formatMoveProgress(p)) },
	})
	return reportPartialEffect(err, "the slots %v have not moved yet: repeat the command, or run 'zalstore cell cancel'",
		move.Slots)
}

func formatMoveProgress(p cell.Progress) string {
	versions, content := humanize.Comma(int64(p.VersionCount)), humanize.IBytes(p.ContentBytes)
	if p.HasTotals {
		versions += " of " + humanize.Comma(int64(max(p.TotalVersionCount, p.VersionCount)))
		content += " of " + humanize.IBytes(max(p.TotalContentBytes, p.ContentBytes))
	}
	line := fmt.Sprintf("copied %s versions, %s; %.0f versions/s, %s/s; %d later changes to copy",
		versions, content, p.VersionsPerSecond, humanize.IBytes(uint64(p.BytesPerSecond)), p.JournalBacklog)
	switch {
	case p.Err != nil:
		return fmt.Sprintf("%s; retrying: %v", line, p.Err)
	case p.RemainingTime > 0:
		return fmt.Sprintf("%s; %v left", line, p.RemainingTime.Round(time.Second))
	case p.IsScanComplete && !p.HasTotals:
		return line + "; waiting for the source's digest"
	default:
		return line
	}
}
