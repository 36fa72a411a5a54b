package upgrade_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/test/testcluster"
)

type detectorFunc func() bool

func (f detectorFunc) IsDisconnected() bool { return f() }

// The previous release's leader grants no positions to mutations, but a put's transaction is one already.
func TestWritesCheckTheirSenderBesideThePreviousRelease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		VolumeCount: 3, Executable: testcluster.GetPreviousExecutable(t),
	})
	store, content := cluster.NewClient(), testcluster.GenerateContent(400_000)
	require.NoError(t, store.CreateBucket(t.Context(), workloadBucket))
	isDisconnected := false
	ctx := disconnect.WithDetector(t.Context(), detectorFunc(func() (wasDisconnected bool) {
		if wasDisconnected, isDisconnected = isDisconnected, true; !wasDisconnected {
			assert.NoError(t, store.Delete(t.Context(), workloadBucket, "key", nil))
		}
		return wasDisconnected
	}))
	_, err := store.Put(ctx, workloadBucket, "key", bytes.NewReader(content), nil)
	require.ErrorIs(t, err, disconnect.ErrDisconnected)
	_, err = store.Head(t.Context(), workloadBucket, "key")
	require.ErrorIs(t, err, client.ErrKeyNotFound)

	_, err = store.Put(t.Context(), workloadBucket, "key", bytes.NewReader(content), nil)
	require.NoError(t, err)
	require.ErrorIs(t, store.Delete(ctx, workloadBucket, "key", nil), client.ErrUnavailable)
	_, err = store.Head(t.Context(), workloadBucket, "key")
	require.NoError(t, err)
}
