package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCallRightAfterRaiseUsesTheNewVersion(t *testing.T) {
	for name, checkCall := range map[string]func(*testing.T, *harness.RestoreFixture){
		"lifecycle rule": func(t *testing.T, f *harness.RestoreFixture) {
			require.NoError(t,
				f.Store.SetLifecycle(t.Context(), harness.Bucket, client.LifecycleRule{ExpireAfter: 24 * time.Hour}))
		},
		"copy onto itself": func(t *testing.T, f *harness.RestoreFixture) {
			_, err := f.Store.Copy(t.Context(), harness.Bucket, "photo",
				client.CopySource{Bucket: harness.Bucket, Key: "photo"}, nil)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
				f.PutContent("photo", harness.GenerateContent(1, 100)) // The client caches version 0.
				require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
				checkCall(t, f)
			})
		})
	}
}

// deleteAllVersionsAcrossRaise puts 3 keys, and raises the version and enables versioning after the first one's delete.
func deleteAllVersionsAcrossRaise(f *harness.RestoreFixture, content []byte) error {
	for _, key := range []string{"a", "b", "c"} {
		f.PutContent(key, content)
	}
	raiseAfterFirstDelete := func(listedCount int) {
		if listedCount == 2 {
			time.Sleep(time.Second)
			require.NoError(f.T, f.Admin.RaiseClusterVersion(f.T.Context(), protocol.SupportedClusterVersion))
			require.NoError(f.T, f.Store.SetVersioning(f.T.Context(), harness.Bucket, client.VersioningEnabled))
		}
	}
	_, err := f.Store.DeleteAllVersions(f.T.Context(), harness.Bucket, "",
		&client.DeleteAllVersionsOptions{Recursive: true, OnProgress: raiseAfterFirstDelete})
	return err
}

func TestDeleteAllVersionsFollowsARaiseDuringItsListing(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		require.NoError(t, deleteAllVersionsAcrossRaise(f, []byte("photo")))
		require.Zero(t, f.CountObjects())
	})
}

// At cluster version 0, a listing has no Version for an empty object.
func TestDeleteAllVersionsFailsAfterARaiseIfItsListingLacksVersions(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
		require.ErrorContains(t, deleteAllVersionsAcrossRaise(f, nil), "versioning began")
		_, err := f.Store.DeleteAllVersions(t.Context(), harness.Bucket, "",
			&client.DeleteAllVersionsOptions{Recursive: true})
		require.NoError(t, err)
		require.Zero(t, f.CountObjects())
	})
}
