package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestCallRightAfterRaiseUsesTheNewVersion(t *testing.T) {
	for name, checkCall := range map[string]func(*testing.T, *restoreFixture){
		"lifecycle rule": func(t *testing.T, f *restoreFixture) {
			require.NoError(t, f.store.SetLifecycle(t.Context(), bucket, client.LifecycleRule{ExpireAfter: 24 * time.Hour}))
		},
		"copy onto itself": func(t *testing.T, f *restoreFixture) {
			_, err := f.store.Copy(t.Context(), bucket, "photo", client.CopySource{Bucket: bucket, Key: "photo"}, nil)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
				f.putContent("photo", generateContent(1, 100)) // The client caches version 0.
				require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
				checkCall(t, f)
			})
		})
	}
}

// deleteAllVersionsAcrossRaise puts 3 keys, and raises the version and enables versioning after the first one's delete.
func (f *restoreFixture) deleteAllVersionsAcrossRaise(content []byte) error {
	for _, key := range []string{"a", "b", "c"} {
		f.putContent(key, content)
	}
	raiseAfterFirstDelete := func(listedCount int) {
		if listedCount == 2 {
			time.Sleep(time.Second)
			require.NoError(f.t, f.admin.RaiseClusterVersion(f.t.Context(), protocol.SupportedClusterVersion))
			require.NoError(f.t, f.store.SetVersioning(f.t.Context(), bucket, client.VersioningEnabled))
		}
	}
	_, err := f.store.DeleteAllVersions(f.t.Context(), bucket, "",
		&client.DeleteAllVersionsOptions{Recursive: true, OnProgress: raiseAfterFirstDelete})
	return err
}

func TestDeleteAllVersionsFollowsARaiseDuringItsListing(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		require.NoError(t, f.deleteAllVersionsAcrossRaise([]byte("photo")))
		require.Zero(t, f.countObjects())
	})
}

// At cluster version 0, a listing has no Version for an empty object.
func TestDeleteAllVersionsFailsAfterARaiseIfItsListingLacksVersions(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		require.ErrorContains(t, f.deleteAllVersionsAcrossRaise(nil), "versioning began")
		_, err := f.store.DeleteAllVersions(t.Context(), bucket, "", &client.DeleteAllVersionsOptions{Recursive: true})
		require.NoError(t, err)
		require.Zero(t, f.countObjects())
	})
}
