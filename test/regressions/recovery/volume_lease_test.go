package recovery

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const leaseRefusal = "unreachable or fenced by a restore"

func findVolumeThatIsNoWitness(f *harness.Fixture) *clustertest.Node {
	time.Sleep(5 * time.Second)
	volumes := f.GetReport().Volumes
	index := slices.IndexFunc(volumes, func(volume health.VolumeReport) bool { return !volume.IsWitness })
	return f.FindVolumeNode(volumes[index].Name)
}

func TestFencedCoordinatorsAnswerNothingOnceRestoreReturns(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		ctx, key := t.Context(), f.PutKeys("photo/", 1, 100)[0]
		require.Zero(t, f.CountUnreadableKeys([]string{key}))
		restoreBesideIsolatedCoordinators(f)

		_, err := f.ReadKey(key)
		assert.ErrorIs(t, err, client.ErrUnavailable, "Get")
		_, err = f.Store.Head(ctx, harness.Bucket, "absent")
		assert.ErrorIs(t, err, client.ErrUnavailable, "Head")
		_, err = f.Store.ListAccessKeys(ctx)
		assert.ErrorContains(t, err, leaseRefusal, "ListAccessKeys")
		_, err = f.Store.Put(ctx, "absent-bucket", key, strings.NewReader("content"), nil)
		assert.ErrorContains(t, err, leaseRefusal, "Put")
	})
}

// The new disk cannot call the old coordinators, as if it had the restored cluster's manifest.
func TestFencedLeaderRevokesNoKeyBesideReplacedDisk(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		accessKey, err := f.Store.CreateAccessKey(t.Context(), "uploader", nil)
		require.NoError(t, err)
		replaced := findVolumeThatIsNoWitness(f.Fixture)
		restoreBesideIsolatedCoordinators(f)
		replaced.Kill()
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.BlockDials(replaced.Name, node.Name)
		}
		replaced.FS = disktest.New()
		replaced.Start()
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, f.Store.RevokeAccessKey(t.Context(), accessKey.ID), leaseRefusal)
	})
}

func TestFencedVolumesLetNoNewVolumeJoinTheOldCluster(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		f.Cluster.AddVolume()
		time.Sleep(time.Minute)
		_, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.ErrorContains(t, err, leaseRefusal)
	})
}

func TestFencedCoordinatorsRegainNoLeaseFromAnEmptyDisk(t *testing.T) {
	const failure = "the fenced cluster answered a read"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "An unfenced disk can return the lease to fenced coordinators", Failure: failure})
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		replaced := findVolumeThatIsNoWitness(f.Fixture)
		restoreBesideIsolatedCoordinators(f)
		replaced.Kill()
		replaced.FS = disktest.New()
		replaced.Start()
		time.Sleep(time.Minute)
		_, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.Error(t, err, failure)
	})
}

func TestAnyOneVolumeRenewsTheLease(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		key, returning := f.PutKeys("photo/", 1, 100)[0], findVolumeThatIsNoWitness(f.Fixture)
		harness.KillNodes(f.Cluster.Volumes)
		time.Sleep(protocol.VolumeLeaseDuration)
		_, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.ErrorContains(t, err, leaseRefusal)
		require.ErrorContains(t, f.Admin.SetRepairRate(t.Context(), 1<<20), leaseRefusal)

		f.CreateBackup()
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
		time.Sleep(time.Second)
		for _, address := range f.Cluster.CoordinatorAddresses {
			activity, err := protocol.MethodGetActivity.Call(t.Context(), f.Admin.RPC.GetPeer(address), &protocol.Empty{})
			require.NoError(t, err)
			require.True(t, activity.IsReady, "a deployment may start volumes only beside ready coordinators")
		}

		returning.Start()
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 1<<20))
		time.Sleep(2 * protocol.VolumeLeaseDuration)
		_, err = f.Store.Head(t.Context(), harness.Bucket, key)
		require.NoError(t, err)
		require.NoError(t, f.Store.CreateBucket(t.Context(), "videos"))
	})
}

func TestCoordinatorThatDialsNoVolumeSharesTheLease(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		follower := f.FindFollower()
		for _, volume := range f.Cluster.Volumes {
			f.Cluster.Fabric.Block(follower.Name, volume.Name)
		}
		query := &protocol.Query{
			SupportedVersion: protocol.SupportedClusterVersion,
			Operation:        &protocol.Query_ListBuckets{ListBuckets: &protocol.ListBuckets{}},
		}
		for range 90 {
			time.Sleep(time.Second)
			_, err := protocol.MethodQuery.Call(t.Context(), f.Admin.RPC.GetPeer(follower.Address), query)
			require.NoError(t, err)
		}
	})
}

func TestRestoreThatIsInterruptedInItsWaitCreatesNoCluster(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		path, _ := f.CreateBackup()
		harness.KillNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		first := f.Cluster.Coordinators[0]
		first.FS = disktest.New()
		ctx, cancel := context.WithTimeout(t.Context(), protocol.VolumeLeaseDuration)
		defer cancel()
		_, err := recovery.RestoreBackup(ctx, f.NewRecoveryConfig(first), path)
		require.ErrorContains(t, err, "repeat the command")
		names, err := first.FS.List(first.DataDirectory)
		require.NoError(t, err)
		require.NotContains(t, names, coordinator.MetadataDirectoryName)

		f.RestoreCluster(path)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}
