package transfer_test

import (
	"context"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/transfer"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestPipeThatEndsShortlyBeforeAnInterruptIsNotStored(t *testing.T) {
	input, producer, err := os.Pipe()
	require.NoError(t, err)
	defer input.Close()
	_, err = producer.WriteString("first part")
	require.NoError(t, err)
	require.NoError(t, producer.Close())
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
		store, err := client.New(client.Config{
			Coordinators: cluster.CoordinatorAddresses, Dialer: cluster.NewNetwork("client"),
		})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, store.CreateBucket(t.Context(), "backups"))

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		time.AfterFunc(90*time.Millisecond, cancel)
		_, err = transfer.Upload(ctx, store, input, "backups", "album", client.PutOptions{},
			func(int64) io.Writer { return io.Discard })
		require.ErrorIs(t, err, context.Canceled)
		_, err = store.Head(t.Context(), "backups", "album")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
	})
}
