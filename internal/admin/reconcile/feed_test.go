package reconcile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

// The first cell's answer covers all slots again, and only its barrier names the other cell.
func TestIdleClientFindsTheCellOfEventsWhoseSlotsHaveReturned(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		ctx, first, key := t.Context(), f.cluster.Cells[0], findKey("photo", true)
		require.NoError(t, f.store.EnableFeed(ctx, bucket, nil))
		idle, err := client.New(client.Config{Coordinators: first.CoordinatorAddresses, Dialer: first.NewNetwork("idle")})
		require.NoError(t, err)
		defer idle.Close()
		_, err = idle.GetFeed(ctx, bucket)
		require.NoError(t, err)
		putKey := func(content string) string {
			info, err := f.store.Put(ctx, bucket, key, strings.NewReader(content), nil)
			require.NoError(t, err)
			return info.ETag
		}

		f.cluster.Fabric.Block("idle", first.Coordinators[0].Name)
		require.NoError(t, f.cluster.AddCell(t, 1))
		require.NoError(t, f.moveSlots(ctx, 0, 1))
		putKey("old")
		require.NoError(t, f.dropCopies(0))
		require.NoError(t, f.moveSlots(ctx, 1, 0))
		f.cluster.Fabric.Unblock("idle", first.Coordinators[0].Name)

		feed, err := idle.GetFeed(ctx, bucket)
		require.NoError(t, err)
		expectedETag := putKey("new")
		for page, err := range f.store.WatchPages(ctx, bucket, feed.End) {
			require.NoError(t, err)
			require.Len(t, page.Events, 1)
			require.Equal(t, expectedETag, page.Events[0].Object.ETag)
			break
		}
	})
}
