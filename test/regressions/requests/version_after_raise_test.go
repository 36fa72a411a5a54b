package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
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

// The first release stored no Version for an empty object.
func TestDeleteAllVersionsFollowsVersioningThatBeginsDuringItsListing(t *testing.T) {
	for name, content := range map[string][]byte{"with versions": []byte("photo"), "without versions": nil} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithRestorableCluster(t, harness.Version0Config, func(t *testing.T, f *harness.RestoreFixture) {
				for _, key := range []string{"a", "b", "c"} {
					f.PutContent(key, content)
				}
				require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
				options := &client.DeleteAllVersionsOptions{Recursive: true, OnProgress: func(listedCount int) {
					if listedCount == 2 {
						time.Sleep(time.Second)
						require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
					}
				}}
				_, err := f.Store.DeleteAllVersions(t.Context(), harness.Bucket, "", options)
				require.NoError(t, err)
				require.Zero(t, f.CountObjects())
			})
		})
	}
}

func TestPutThatIsStagedBeforeTheRaiseCommitsAfterIt(t *testing.T) {
	config := clustertest.Config{VolumeCount: 3, InitialVersion: new(protocol.SupportedClusterVersion - 1)}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("before/", 1, 1000)
		for _, volume := range f.Cluster.Volumes {
			f.Cluster.Fabric.SetDelay(volume.Name, "client", 800*time.Millisecond)
		}
		result := make(chan error, 1)
		go func() { result <- f.TryPut("photo") }()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		require.Empty(t, result, "the put ended before the raise")
		require.NoError(t, <-result)
		require.Equal(t, 2, f.CountObjects())
	})
}
