package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// readEvents returns the events from cursor to the end of the feed.
func (f *fixture) readEvents(cursor client.Cursor) (events []client.Event, _ error) {
	for page, err := range f.WatchPages(f.t.Context(), bucket, cursor) {
		if events = append(events, page.Events...); err != nil || page.RemainingCount == 0 {
			return events, err
		}
	}
	panic("WatchPages has ended without an error")
}

func TestFeedKeepsTheOrderOfAKeyWhoseSlotMoves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cells, ctx := clustertest.StartSeparateCells(t, 2, smallCell), t.Context()
		store := newFixture(t, cells.Cells[0], clientHost, client.Config{})
		require.NoError(t, store.CreateBucket(ctx, bucket))
		require.NoError(t, store.EnableFeed(ctx, bucket, nil))
		before, err := store.GetFeed(ctx, bucket)
		require.NoError(t, err)
		checkpoint, err := store.AdvanceFeedCheckpoint(ctx, bucket, "")
		require.NoError(t, err)
		idle := store.connect(client.Config{})
		idle.requireAbsent("key")

		// The source has more events than its part of a page, so the destination's are read first.
		const sourceCount = client.MaxListEntries/2 + 20
		key, expected := findKeyInCell("photo", 2), []string(nil)
		putNext := func() { expected = append(expected, store.putContent(key, fmt.Append(nil, len(expected))).ETag) }
		for range sourceCount {
			putNext()
		}
		require.NoError(t, cells.AddCell(t, 1))
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(1, 2))
		putNext()
		putNext()

		events, err := idle.readEvents(before.End)
		require.NoError(t, err)
		var actual []string
		for _, event := range events {
			actual = append(actual, event.Object.ETag)
		}
		require.Equal(t, expected, actual)
		require.Equal(t, 1, events[sourceCount].Cell)
		for _, index := range []int{0, sourceCount - 1, sourceCount, sourceCount + 1} {
			// A new client that knows only the second cell continues at any event.
			rest, err := newFixture(t, cells.Cells[1], "third-client", client.Config{}).readEvents(events[index].Cursor)
			require.NoError(t, err)
			require.Len(t, rest, len(events)-index-1)
		}

		after, err := store.GetFeed(ctx, bucket)
		require.NoError(t, err)
		require.Equal(t, before.ID, after.ID)
		require.Equal(t, events[len(events)-1].Cursor, after.End)
		checkpoint, err = store.AdvanceFeedCheckpoint(ctx, bucket, checkpoint)
		require.NoError(t, err)
		unchanged, err := store.AdvanceFeedCheckpoint(ctx, bucket, checkpoint)
		require.NoError(t, err)
		require.Equal(t, checkpoint, unchanged)
		store.putContent(key, nil)
		advanced, err := store.AdvanceFeedCheckpoint(ctx, bucket, checkpoint)
		require.NoError(t, err)
		require.NotEqual(t, checkpoint, advanced)
	})
}

func TestOldestEventsOmitThoseBeforeADiscardedBarrier(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		require.NoError(t, store.EnableFeed(t.Context(), bucket, &client.FeedOptions{MaxBytes: 64 << 10}))
		key, slots := findKeyInCell(strings.Repeat("k", 900), 0), slot.DivideEqually(0, cellCount)
		// Only the last cell discards events, and the first is two moves away from it.
		for number := range cellCount - 1 {
			store.putContent(key, []byte("outdated"))
			moveSlots(t, cells.Cells[number], cells.Cells[number+1], slots)
		}
		for range 100 {
			store.putContent(key, []byte("current"))
		}
		unmoved := store.putContent(findKeyInCell("photo", 1), nil)
		events, err := store.readEvents(client.FromOldest)
		require.NoError(t, err)
		events = slices.DeleteFunc(events, func(event client.Event) bool {
			return event.Object.ETag == computeETag([]byte("current"))
		})
		require.Len(t, events, 1)
		require.Equal(t, unmoved.Key, events[0].Object.Key)
	})
}

func TestCursorOfSeveralCellsIsLostWithItsFeedOrACell(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		ctx := t.Context()
		putAndGetCursor := func() client.Cursor {
			require.NoError(t, store.EnableFeed(ctx, bucket, &client.FeedOptions{MaxBytes: 1 << 20}))
			for number := range cellCount {
				store.putContent(findKeyInCell("photo", number), nil)
			}
			events, err := store.readEvents(client.FromOldest)
			require.NoError(t, err)
			require.Len(t, events, cellCount)
			return events[0].Cursor
		}
		cursor := putAndGetCursor()
		for _, malformed := range []string{string(cursor) + ".", strings.Replace(string(cursor), ".1-", ".7-", 1), "c2-0"} {
			_, err := store.readEvents(client.Cursor(malformed))
			require.ErrorIs(t, err, client.ErrInvalidCursor, malformed)
		}
		require.NoError(t, store.DisableFeed(ctx, bucket))
		nextCursor := putAndGetCursor()
		_, err := store.readEvents(cursor)
		require.ErrorIs(t, err, client.ErrFeedReplaced)

		checkpoint, err := store.AdvanceFeedCheckpoint(ctx, bucket, client.FeedCheckpoint(nextCursor))
		require.NoError(t, err)
		cells.Cells[2].KillNodes()
		_, err = store.readEvents(nextCursor)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = reconcile.Run(ctx, cells.NewReconcileConfig(0), reconcile.Options{LostCells: []uint32{2}, IsForced: true})
		require.NoError(t, err)
		_, err = store.readEvents(nextCursor)
		require.ErrorIs(t, err, client.ErrFeedReplaced)
		_, err = store.AdvanceFeedCheckpoint(ctx, bucket, checkpoint)
		require.ErrorIs(t, err, client.ErrFeedReplaced)
		store.putContent(findKeyInCell("photo", 2), nil)
		events, err := store.readEvents(client.FromOldest)
		require.NoError(t, err)
		require.Len(t, events, 1)
	})
}

func TestUndeleteRestoresTheKeysOfAllCells(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		require.NoError(t, store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		for number := range cellCount {
			store.putContent(findKeyInCell("photo", number), []byte("content"))
			require.NoError(t, store.Delete(t.Context(), bucket, findKeyInCell("photo", number), nil))
		}
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(0, cellCount))
		result, err := store.Undelete(t.Context(), bucket, "", &client.UndeleteOptions{Recursive: true, Until: time.Now()})
		require.NoError(t, err)
		require.Equal(t, map[client.UndeleteAction]int{client.UndeleteUnmark: cellCount}, result.KeyCounts)
		for number := range cellCount {
			store.requireContent(findKeyInCell("photo", number), []byte("content"))
		}
	})
}
