package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestReinstatementKeepsNoncurrentNullVersion(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		original := f.putContent("photo", []byte("original"))
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		f.putContent("photo", []byte("first edit"))
		path, _ := f.createBackup()
		f.putContent("photo", []byte("second edit"))
		f.restoreCluster(path)
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningSuspended))

		entries, _ := f.recoverWrites()
		require.Len(t, f.reinstate(entries["photo"]...), 1)
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		require.Empty(t, f.reinstate(entries["photo"]...))
		null, err := f.store.HeadVersion(t.Context(), bucket, "photo", client.NullVersionID)
		require.NoError(t, err)
		require.Equal(t, original.ETag, null.ETag)
	})
}

func TestMovedNullVersionOfDeletedKeyIsNoLaterWrite(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() { f.putContent("photo", []byte("original")) })
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		path, _ := f.createBackup()
		f.emptyVolumes(f.cluster.Volumes[:3])
		f.restoreCluster(path)
		require.NoError(t, f.store.Delete(t.Context(), bucket, "photo", nil))

		entries, _ := f.recoverWrites()
		require.NotEmpty(t, entries["photo"])
		for _, entry := range entries["photo"] {
			require.EqualValues(t, client.NullVersionID, entry.NoncurrentVersionID)
		}
	})
}
