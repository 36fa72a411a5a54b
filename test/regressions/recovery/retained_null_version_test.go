package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReinstatementKeepsNoncurrentNullVersion(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		original := f.PutContent("photo", []byte("original"))
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		f.PutContent("photo", []byte("first edit"))
		path, _ := f.CreateBackup()
		f.PutContent("photo", []byte("second edit"))
		f.RestoreCluster(path)
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningSuspended))

		entries, _ := f.RecoverWrites()
		require.Len(t, reinstate(f, entries["photo"]...), 1)
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		require.Empty(t, reinstate(f, entries["photo"]...))
		null, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "photo", client.NullVersionID)
		require.NoError(t, err)
		require.Equal(t, original.ETag, null.ETag)
	})
}

func TestMovedNullVersionOfDeletedKeyIsNoLaterWrite(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() { f.PutContent("photo", []byte("original")) })
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		path, _ := f.CreateBackup()
		f.EmptyVolumes(f.Cluster.Volumes[:3])
		f.RestoreCluster(path)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "photo", nil))

		entries, _ := f.RecoverWrites()
		require.NotEmpty(t, entries["photo"])
		for _, entry := range entries["photo"] {
			require.EqualValues(t, client.NullVersionID, entry.NoncurrentVersionID)
		}
	})
}
