package operations

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const moveTimeoutFailure = "the move did not finish while the puts continued"

func TestMoveFinishesWhileManyVersionedKeysAreWritten(t *testing.T) {
	checkMoveFinishesDuringPuts(t, 100, false)
}

func TestMoveFinishesWhileOneVersionedKeyIsWritten(t *testing.T) {
	checkMoveFinishesDuringPuts(t, 1, false)
}

func TestMoveFinishesWhileOneKeyAlternatesVersionsAndMarkers(t *testing.T) {
	checkMoveFinishesDuringPuts(t, 1, true)
}

// checkMoveFinishesDuringPuts moves all slots while 100 puts per second add versions to keyCount keys in turn. If
// addsMarkers, a delete follows each put.
func checkMoveFinishesDuringPuts(t *testing.T, keyCount int, addsMarkers bool) {
	const (
		bucket                              = "photos"
		linkDelay, putInterval, moveTimeout = 2 * time.Millisecond, 10 * time.Millisecond, 10 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		cells := clustertest.StartJoinedCells(t, 2, clustertest.Config{VolumeCount: 3})
		cells.Fabric.SetDelay(rpctest.AnyHost, rpctest.AnyHost, linkDelay)
		store, err := client.New(client.Config{
			Coordinators: cells.Cells[0].CoordinatorAddresses, Dialer: cells.NewNetwork("client"),
		})
		require.NoError(t, err)
		defer store.Close()
		source, destination := cells.Cells[0].NewOperator(), cells.Cells[1].NewOperator()
		defer source.Close()
		defer destination.Close()
		require.NoError(t, store.CreateBucket(t.Context(), bucket))
		require.NoError(t, store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))

		var puts sync.WaitGroup
		defer puts.Wait()
		putCount := 0
		defer async.StartPeriodic(t.Context(), putInterval, func(context.Context) {
			key := strconv.Itoa(putCount % keyCount)
			putCount++
			puts.Go(func() {
				_, err := store.Put(t.Context(), bucket, key, strings.NewReader("content"), nil)
				assert.NoError(t, err)
				if addsMarkers {
					assert.NoError(t, store.Delete(t.Context(), bucket, key, nil))
				}
			})
		})()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), moveTimeout)
		defer cancel()
		err = cell.Move(ctx, source, destination, slot.NewFullSet(), cell.MoveOptions{})
		require.NoError(t, ctx.Err(), moveTimeoutFailure)
		require.NoError(t, err)
	})
}
