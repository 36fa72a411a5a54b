package regressions

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestRemovalOfVolumesKeepsDeletionGrace(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() {
			f.putContent("video", generateContent(1, 9*protocol.MaxChunkBytes)) // It exceeds the read-ahead.
		})
		object, err := f.connectClient("reader", 0).Get(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		defer object.Close()
		_, err = f.store.Put(t.Context(), bucket, "video", strings.NewReader("overwrite"), nil)
		require.NoError(t, err)
		f.emptyVolumes(f.cluster.Volumes[:3])
		for _, node := range f.cluster.Volumes[:3] {
			require.NoError(t, f.admin.RemoveVolume(t.Context(), f.getVolumeReport(node).ID))
		}
		time.Sleep(5 * time.Second)

		_, err = io.ReadAll(object)
		require.NoError(t, err, "the replaced version is unreadable within the grace")
	})
}
