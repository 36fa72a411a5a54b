package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/watch"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch BUCKET[/PREFIX]",
		Short: "Print a bucket's changes as they happen",
		Long: `Print the time, kind, size and key of each put, delete and change of tags, in the
order in which they took effect. The bucket needs 'zalstore bucket feed enable'.
--json prints one JSON object per line, with the cursor that continues after it.

With --cursor-file, the next run continues where this one has ended. After a
crash it may repeat events, and never omits one. A pipe then gets each line only
after its reader has read the previous one, and the next run repeats its last line.`,
		Example: `  zalstore watch photos
  zalstore watch photos/uploads/ --cursor-file thumbnails.cursor --json | ./make-thumbnails
  zalstore watch photos --from oldest --once`,
		Args: expectArguments(1, 1),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	from := command.Flags().String("from", string(client.FromNow),
		"`cursor` at which to start, or now or oldest; an existing --cursor-file overrides it")
	cursorPath := command.Flags().String("cursor-file", "", "`file` that stores the position between runs")
	isOnce := command.Flags().Bool("once", false, "exit at the end of the feed instead of waiting for more events")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, prefix := parsePrefixPath(arguments[0])
		cursor, err := watch.ReadCursorFile(*cursorPath, client.Cursor(*from))
		if err != nil {
			return err
		}
		printer := eventPrinter{output: output, bucket: bucket, prefix: prefix}
		if *cursorPath == "" {
			return followPages(ctx, store, bucket, cursor, *isOnce, printer.PrintPage)
		}
		writer, err := watch.NewCursorWriter(*cursorPath, cursor, printer, command.OutOrStdout())
		if err != nil {
			return err
		}
		err = followPages(ctx, store, bucket, cursor, *isOnce, writer.DeliverPage)
		return cmp.Or(err, writer.SaveFinalCursor())
	})
	return command
}

func followPages(
	ctx context.Context, store *client.Client, bucket string, cursor client.Cursor, isOnce bool,
	handlePage func(context.Context, client.EventPage) error,
) error {
	for page, err := range store.WatchPages(ctx, bucket, cursor) {
		if err == nil {
			err = handlePage(ctx, page)
		}
		switch {
		case ctx.Err() != nil && !isOnce:
			return nil // A signal is the normal end.
		case err != nil || isOnce && page.RemainingCount == 0:
			return explainFeedError(err, bucket)
		}
	}
	return nil
}

// eventResult is the JSON form of an event.
type eventResult struct {
	Cell           int              `json:"cell"`
	Sequence       int64            `json:"sequence"`
	Time           time.Time        `json:"time"`
	Kind           client.EventKind `json:"kind"`
	Bucket         string           `json:"bucket"`
	Key            string           `json:"key"`
	Size           *int64           `json:"size,omitempty"`
	ETag           string           `json:"etag,omitempty"`
	Version        string           `json:"version,omitempty"`
	VersionID      client.VersionID `json:"version_id,omitempty"`
	IsDeleteMarker bool             `json:"delete_marker,omitempty"`
	Cursor         client.Cursor    `json:"cursor"`
}

// eventPrinter prints the events whose keys have a prefix.
type eventPrinter struct {
	output         *console.Printer
	bucket, prefix string
}

func (p eventPrinter) IsSelected(event client.Event) bool {
	return strings.HasPrefix(event.Object.Key, p.prefix)
}

func (p eventPrinter) PrintPage(_ context.Context, page client.EventPage) error {
	return p.output.BatchLines(func() error {
		for _, event := range page.Events {
			if !p.IsSelected(event) {
				continue
			}
			if err := p.PrintEvent(event); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p eventPrinter) PrintEvent(event client.Event) error {
	result := eventResult{
		Sequence: event.Sequence, Time: event.Time.UTC(), Kind: event.Kind, Bucket: p.bucket, Key: event.Object.Key,
		ETag: event.Object.ETag, Cursor: event.Cursor, Cell: event.Cell, VersionID: event.Object.VersionID,
		IsDeleteMarker: event.Object.IsDeleteMarker,
	}
	size := ""
	if event.Kind != client.EventDelete && !event.Object.IsDeleteMarker {
		result.Version = fmt.Sprintf("%016x", uint64(event.Object.Version))
		result.Size, size = &event.Object.Size, fmt.Sprint(event.Object.Size)
	}
	return p.output.PrintLine(result, "%s %-15s %12s  %s",
		console.FormatTime(event.Time), event.Kind, size, console.QuoteIfUnprintable(result.Key))
}

// explainFeedError adds the remedy to err.
func explainFeedError(err error, bucket string) error {
	switch {
	case errors.Is(err, client.ErrFeedNotFound):
		return fmt.Errorf("%w: run 'zalstore bucket feed enable %s'", err, bucket)
	case errors.Is(err, client.ErrInvalidCursor):
		return usageError{err}
	}
	return err
}
