package stripes

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestSpaceReturnsAfterBackupAndNothingElseChanges(t *testing.T) {
	for _, test := range []struct {
		domainCount int
		shape       string
		maxFactor   float64
	}{{12, "8+3", 1.6}, {3, "5+4", 1.9}} {
		t.Run(test.shape, func(t *testing.T) {
			runWithVolumes(t, 12, test.domainCount, func(t *testing.T, f *fixture) {
				const photoCount = 20
				f.putPhotos(photoCount)
				before := f.RequireObject(harness.Bucket, "photo-0", f.contents["photo-0"])
				time.Sleep(time.Minute)
				require.Nil(t, f.getStatus().Stripes.Counts, "nothing is converted without a rule")

				status := f.convert(photoCount)
				require.Equal(t, test.shape, status.Shape)
				time.Sleep(time.Minute)
				require.True(t, f.getStatus().Stripes.AwaitsBackup)
				require.Greater(t, f.GetReport().Usage.LiveBytes, uint64(4*photoCount*photoBytes))
				f.requireIntact()

				f.freeReplicas()
				time.Sleep(time.Minute)
				require.False(t, f.getStatus().Stripes.AwaitsBackup)
				require.Less(t, float64(f.GetReport().Usage.LiveBytes), test.maxFactor*photoCount*photoBytes)
				after := f.RequireObject(harness.Bucket, "photo-0", f.contents["photo-0"])
				require.Equal(t, []any{before.ETag, before.Modified, before.Version, before.Headers},
					[]any{after.ETag, after.Modified, after.Version, after.Headers})
				f.requireIntact()
			})
		})
	}
}

func TestDeleteFreesFragmentsAndFormerReplicasWithoutBackup(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(3)
		f.putObject("video", protocol.MaxChunkBytes+photoBytes)
		f.convert(5)
		require.Zero(t, f.DeleteAndCountKeptBytes(slices.Collect(maps.Keys(f.contents))))
		require.Nil(t, f.getStatus().Stripes.Counts)
	})
}

func TestRangesOfVideoAndItsSmallLastChunk(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		f.putObject("video", protocol.MaxChunkBytes+1000)
		f.putObject("thumbnail", protocol.MinStripedChunkBytes-1)
		f.convert(2)
		f.freeReplicas()
		f.requireIntact()
		nodes, readCounts := f.listFragmentNodes("video"), make([]atomic.Int64, 11)
		for index := range nodes {
			injectIntoSegments(nodes[index:][:1], disktest.Read, func() error {
				readCounts[index].Add(1)
				return nil
			})
		}
		f.requireRange("video", 3<<20+100_000, 200_000)
		for index := range readCounts {
			require.Equal(t, index == 3, readCounts[index].Load() > 0, "fragment %d", index)
		}
		f.requireRange("video", protocol.MaxChunkBytes-1<<20-70_000, 1<<20+70_500)
		harness.KillNodes(nodes[2:5])
		f.requireRange("video", 3<<20+100_000, 200_000)
	}, disableRepair)
}

func TestPlaintextChunkIsConvertedAndNeverServedAsAFragment(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		require.ErrorContains(t, f.Cluster.SetTransitionRule(t.Context(), harness.Bucket), "needs cluster version")
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		f.convert(1)
		f.freeReplicas()
		f.requireIntact()
		f.requireRange("photo-0", 200_000, 10)

		fragment, node := f.ListReplicas("photo-0")[0], f.listFragmentNodes("photo-0")[0]
		for _, isUncached := range []bool{false, true} {
			_, err := protocol.MethodRead.Call(t.Context(), f.Admin.RPC.GetPeer(node.Address), &protocol.ReadRequest{
				ClusterId: f.getStatus().ClusterId, VolumeId: fragment.VolumeId, TransactionId: fragment.TransactionId,
				IsUncached: isUncached,
			})
			require.ErrorContains(t, err, "is a fragment of a stripe")
		}
	}, func(config *clustertest.Config) { config.InitialVersion = harness.Version0Config.InitialVersion })
}

// holdVerification returns once the fragments of a conversion are staged, and its verifier waits for their disks.
// Only the verification reads a segment after a fragment has been written to it.
func (f *fixture) holdVerification() (release func()) {
	isHeld, released := make(chan struct{}), make(chan struct{})
	signalHeld := sync.OnceFunc(func() { close(isHeld) })
	injectIntoSegments(f.listOtherNodes("photo-0"), disktest.Read, func() error {
		signalHeld()
		<-released
		return nil
	})
	f.setRule()
	<-isHeld
	release = sync.OnceFunc(func() { close(released) })
	f.T.Cleanup(release)
	return release
}

// listOtherNodes returns the volumes that have no replica or fragment of key.
func (f *fixture) listOtherNodes(key string) []*clustertest.Node {
	holders := f.listFragmentNodes(key)
	return slices.DeleteFunc(slices.Clone(f.Cluster.Volumes), func(node *clustertest.Node) bool {
		return slices.Contains(holders, node)
	})
}

func TestNewLeaderAbortsConversionThatHasAllVotes(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		release := f.holdVerification()
		require.EqualValues(t, 1, f.getStatus().InDoubtCount)
		require.NoError(t, f.Store.SetLifecycle(t.Context(), harness.Bucket))
		leader, _ := f.SplitCoordinators()
		leader.Kill()
		release()
		time.Sleep(30 * time.Second)
		require.Zero(t, f.getStatus().InDoubtCount)
		require.Nil(t, f.getStatus().Stripes.Counts)
		require.Len(t, f.ListReplicas("photo-0"), protocol.ReplicaCount)
		require.Equal(t, protocol.ReplicaCount, f.runFsck().StoredReplicaCount)
		f.convert(1)
		f.requireIntact()
	}, useThreeCoordinators)
}

func TestOverwriteDuringConversionWins(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		release := f.holdVerification()
		f.putObject("photo-0", 1000)
		release()
		time.Sleep(30 * time.Second)
		status := f.getStatus().Stripes
		require.Nil(t, status.Counts)
		require.Zero(t, status.FailedCount)
		require.Equal(t, protocol.ReplicaCount, f.runFsck().StoredReplicaCount)
		f.requireIntact()
	})
}

func TestConversionFailsWhileAFragmentIsUnreadableOnDisk(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		others := f.listOtherNodes("photo-0")
		injectIntoSegments(others, disktest.Read, func() error { return syscall.EIO })
		f.setRule()
		time.Sleep(time.Minute)
		status := f.getStatus().Stripes
		require.Nil(t, status.Counts)
		require.Contains(t, status.LastFailure+status.PauseReason, "photo-0")
		f.requireContents()
		injectIntoSegments(others, disktest.Read, nil)
		f.waitForStripes(1)
		time.Sleep(10 * time.Second)
		require.Empty(t, f.getStatus().Stripes.LastFailure)
	})
}

func TestStatusSaysWhyNothingIsConverted(t *testing.T) {
	runWithVolumes(t, 5, 5, func(t *testing.T, f *fixture) {
		f.putPhotos(3)
		f.setRule()
		time.Sleep(10 * time.Second)
		status := f.getStatus().Stripes
		require.Equal(t, "no stripe fits on 5 active volumes in 5 failure domains", status.PauseReason)
		require.EqualValues(t, 3*photoBytes, status.BacklogBytes)
		require.NoError(t, f.Store.SetLifecycle(t.Context(), harness.Bucket))
		time.Sleep(5 * time.Second)
		require.True(t, f.getStatus().Stripes.EqualVT(&protocol.StripeStatus{}), "%v", f.getStatus().Stripes)
	})
}

func TestConversionWaitsForAVolumeToSpare(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(2)
		f.Cluster.Volumes[0].Kill()
		time.Sleep(5 * time.Second)
		f.setRule()
		time.Sleep(10 * time.Second)
		require.Contains(t, f.getStatus().Stripes.PauseReason, "a 3+2 stripe needs 5 volumes")
		f.Cluster.Volumes[0].Start()
		require.Empty(t, f.waitForStripes(2).PauseReason)
	}, disableRepair)
}

func TestConversionReadsItsSourceOnce(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		time.Sleep(10 * time.Second) // The scrubbers' first passes read the replicas.
		var readCount atomic.Int64
		injectIntoSegments(f.Cluster.Volumes, disktest.Read, func() error {
			readCount.Add(1)
			return nil
		})
		f.convert(1)
		require.EqualValues(t, 1+11, readCount.Load(), "the replica, and the verification of each fragment")
	})
}

func TestConversionSkipsUnreadableSources(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		nodes := f.listFragmentNodes("photo-0")
		for index, replica := range f.ListReplicas("photo-0")[:2] {
			require.NoError(t, f.Cluster.LoseReplicas(nodes[index].Address, replica.TransactionId))
		}
		require.Zero(t, f.convert(1).FailedCount)
		f.freeReplicas()
		f.requireIntact()
	})
}
