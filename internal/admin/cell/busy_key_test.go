package cell_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// readVersionRows returns the rows of the versions of item in one cell.
func (f *fixture) readVersionRows(admin *operator.Client, item *protocol.MoveItem) (rows [][]byte) {
	page, err := routing.CallAny(f.t.Context(), admin.Router, protocol.MethodReadItems,
		&protocol.ReadItemsRequest{Items: []*protocol.MoveItem{item}})
	require.NoError(f.t, err)
	for _, version := range page.Rows[0].Versions {
		rows = append(rows, version.Row)
	}
	return rows
}

// changeRandomVersion adds a version or a marker to key, or removes its oldest version or a recent one.
func (f *fixture) changeRandomVersion(random *rand.Rand, key string) {
	ctx := f.t.Context()
	var versions []client.VersionInfo
	for version, err := range f.ListAllVersions(ctx, bucket, key) {
		require.NoError(f.t, err)
		versions = append(versions, version)
	}
	var err error
	switch choice, target := random.IntN(11), versions[random.IntN(min(len(versions), 4))]; {
	case choice < 5 || len(versions) == 1:
		_, err = f.Put(ctx, bucket, key, strings.NewReader("content"[:random.IntN(3)]), nil)
	case choice < 7:
		err = f.Delete(ctx, bucket, key, nil)
	case choice < 10:
		err = f.Delete(ctx, bucket, key, &client.DeleteOptions{VersionID: target.VersionID})
	default:
		err = f.Delete(ctx, bucket, key, &client.DeleteOptions{VersionID: versions[len(versions)-1].VersionID})
	}
	require.NoError(f.t, err)
}

// A mismatch of the digests would repair the copy through a second scan, so this compares the rows before a hand-over.
func checkJournalKeepsVersionsEqual(t *testing.T, versioning client.Versioning) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		for range 30 {
			f.putContent("busy", 10)
		}
		require.NoError(t, f.SetVersioning(t.Context(), bucket, versioning))
		f.blockLeaders()
		// The delay puts several changes into each round.
		f.cells.Fabric.SetDelay("operator", rpctest.AnyHost, 20*time.Millisecond)
		var move sync.WaitGroup
		move.Go(func() { assert.NoError(t, f.moveAllSlots(cell.MoveOptions{})) })
		f.waitForScan()
		random, item := rand.New(rand.NewPCG(1, 2)), &protocol.MoveItem{Bucket: bucket, Key: "busy"}
		for range 30 {
			for range 6 {
				f.changeRandomVersion(random, item.Key)
				time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			}
			time.Sleep(time.Second)
			require.Equal(t, f.readVersionRows(f.source, item), f.readVersionRows(f.destination, item))
		}
		f.cells.Fabric.Heal()
		move.Wait()
	})
}

func TestJournalKeepsTheVersionsOfABusyKeyEqual(t *testing.T) {
	checkJournalKeepsVersionsEqual(t, client.VersioningEnabled)
}

func TestJournalKeepsTheNullVersionOfABusyKeyEqual(t *testing.T) {
	checkJournalKeepsVersionsEqual(t, client.VersioningSuspended)
}

func TestChangeOfAKeyReadsOnlyItsRecentVersions(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		for range 30 {
			f.putContent("busy", 10)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		f.blockLeaders()
		require.Error(t, cell.Move(ctx, f.source, f.destination, slot.NewFullSet(), cell.MoveOptions{}))
		f.putContent("busy", 10)
		page, err := routing.CallAny(t.Context(), f.source.Router, protocol.MethodListItems, &protocol.ListItemsRequest{
			MoveId: f.getState(f.source).Move.MoveId, Start: &protocol.ListItemsRequest_JournalPosition{},
		})
		require.NoError(t, err)
		require.NotEmpty(t, page.Items)
		for _, item := range page.Items {
			require.LessOrEqual(t, len(f.readVersionRows(f.source, item)), 3)
		}
	})
}
