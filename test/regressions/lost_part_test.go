package regressions

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// A part that is uploaded again frees its first attempt at once, without the deletion grace. The restored metadata
// names that attempt, and calls its volumes healthy until they have registered and been audited.
func TestCompletionAfterRestoreKeepsKeyReadable(t *testing.T) {
	runAtEveryVersion(t, func(t *testing.T, f *restoreFixture) {
		key, content := f.putKeys("video/", 1, 1000)[0], generateContent(1, 100_000)
		upload, err := f.store.CreateUpload(t.Context(), bucket, key, nil)
		require.NoError(t, err)
		part := f.putPart(upload, 1, content)
		path, _ := f.createBackup()
		f.putPart(upload, 1, content)
		time.Sleep(15 * time.Second)
		// The chunks of one key are on the same volumes.
		otherVolumes := slices.DeleteFunc(slices.Clone(f.cluster.Volumes), func(node *clustertest.Node) bool {
			id := f.getVolumeReport(node).ID
			return slices.ContainsFunc(f.listReplicas(key),
				func(replica *protocol.Replica) bool { return replica.VolumeId == id })
		})
		complete := func() error {
			_, err := f.store.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
			return err
		}

		f.restoreCoordinators(path)
		f.moveVolumes(otherVolumes...)
		require.ErrorIs(t, complete(), client.ErrUnavailable, "completion before the audit")
		f.moveVolumes(f.cluster.Volumes...)
		require.ErrorIs(t, complete(), client.ErrInvalidPart, "completion after the audit")
		actual, err := f.readKey(key)
		require.NoError(t, err)
		require.Equal(t, generateContent(0, 1000), actual)

		f.putPart(upload, 1, content)
		require.NoError(t, complete())
		actual, err = f.readKey(key)
		require.NoError(t, err)
		require.Equal(t, content, actual)
	})
}

var version0Config = clustertest.Config{InitialVersion: new(protocol.ClusterVersion0)}

func runAtEveryVersion(t *testing.T, test func(*testing.T, *restoreFixture)) {
	t.Run("version 0", func(t *testing.T) { runWithRestorableCluster(t, version0Config, test) })
	t.Run("version 1", func(t *testing.T) { runWithRestorableCluster(t, clustertest.Config{}, test) })
}

func (f *restoreFixture) putPart(upload client.Upload, number int, content []byte) client.Part {
	part, err := f.store.PutPart(f.t.Context(), upload, number, bytes.NewReader(content), nil)
	require.NoError(f.t, err)
	return part
}
