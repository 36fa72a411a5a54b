package erasure

import (
	"bytes"
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// Every role derives the same certificate, so a volume cannot tell this caller from the leader.
func TestOneCallerErasesNoLiveReplica(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 50, 1000)
		time.Sleep(5 * time.Second)
		view, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodGetView, &protocol.ViewRequest{})
		require.NoError(t, err)
		for _, route := range view.Volumes {
			peer := f.Admin.RPC.GetPeer(route.Address)
			page, err := protocol.MethodListReplicas.Call(t.Context(), peer,
				&protocol.ListReplicasRequest{ClusterId: view.ClusterId, VolumeId: route.VolumeId})
			require.NoError(t, err)
			for _, ranges := range [][]*protocol.QueueRange{nil, {{End: 50}, {End: 50}}} {
				_, err = protocol.MethodDeleteReplicas.Call(t.Context(), peer, &protocol.DeleteReplicasRequest{
					ClusterId: view.ClusterId, VolumeId: route.VolumeId, TransactionIds: page.TransactionIds,
					QueueRanges: ranges,
				})
				require.ErrorContains(t, err, "no majority confirms the erasure")
			}
		}
		require.Zero(t, f.CountUnreadableKeys(keys), "unreadable keys of %d", len(keys))
		time.Sleep(time.Minute)
		require.EqualValues(t, protocol.ReplicaCount*len(keys)*1000, f.GetReport().Usage.LiveBytes)
		require.Zero(t, f.GetReport().Repair.CopiedCount)
	})
}

func TestDeletedReplicasAreErasedWhileACoordinatorIsDown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 20, 1000)
		f.Cluster.Coordinators[0].Kill()
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		time.Sleep(protocol.DefaultDeletionGrace - time.Minute)
		require.NotZero(t, f.GetReport().Usage.LiveBytes)
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.GetReport().Usage.LiveBytes)
	})
}

func TestRegistrationCannotExhaustTheTerms(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = routing.CallLeader(ctx, f.Admin.Router, protocol.MethodRegister, &protocol.RegisterVolume{
			IsMoving: true, LastTransactionId: protocol.NewTransactionID(protocol.MaxTerm, 1),
			SupportedVersion: protocol.SupportedClusterVersion,
		})
		for range 3 {
			time.Sleep(10 * time.Second)
			for _, node := range f.Cluster.Coordinators {
				t.Log(node.Name, "ended with:", node.Stop())
				node.Start()
			}
		}
		time.Sleep(30 * time.Second)
		_, err := f.Store.Put(t.Context(), harness.Bucket, "after", bytes.NewReader([]byte("content")), nil)
		assert.NoError(t, err, "put after 3 restarts of every coordinator")
		assert.Zero(t, f.CountUnreadableKeys(keys), "unreadable keys of %d", len(keys))
		assert.Less(t, f.GetReport().Term, uint64(100), "a restore continues from the witnesses' term")
	})
}

func TestLeaderRefusesAnEpochOrADeadlineWithoutEnd(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		_, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodRegister, &protocol.RegisterVolume{
			StoredEpoch: math.MaxUint64 - 1, SupportedVersion: protocol.SupportedClusterVersion,
		})
		require.ErrorContains(t, err, "volume has epoch")
		_, err = routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodMutate, &protocol.Mutation{
			Request: &protocol.Request{
				Id: make([]byte, protocol.RequestIDBytes), DeadlineLogTime: math.MaxInt64,
				SupportedVersion: protocol.SupportedClusterVersion,
			},
			Operation: &protocol.Mutation_CreateBucket{CreateBucket: &protocol.CreateBucket{Bucket: "videos"}},
		})
		require.ErrorContains(t, err, "request deadline is")
	})
}

// The test runs the example of 'zalstore volume drain --help'.
func TestRemovedVolumeHoldsNoContent(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		const keyCount, size = 20, 100_000
		keys := f.PutKeys("photo/", keyCount, size)
		node := f.Cluster.Volumes[3]
		var ciphertexts [][]byte
		for _, key := range keys {
			ciphertexts = append(ciphertexts, f.ReadStoredBytes(key))
		}
		countStoredKeys := func() (count int) {
			content := harness.ReadAllFiles(t, node, node.DataDirectory)
			for index := range keyCount {
				if bytes.Contains(content, ciphertexts[index]) {
					count++
				}
			}
			return count
		}
		volume := f.GetVolumeReport(node)
		require.NoError(t, f.Admin.SetDraining(t.Context(), volume.ID, true))
		require.NoError(t, f.Admin.WaitForDrain(t.Context(), volume, func(string) {}))
		require.NotZero(t, countStoredKeys())
		require.NoError(t, f.Admin.RemoveVolume(t.Context(), volume.ID))
		time.Sleep(5 * time.Second)

		require.Zero(t, countStoredKeys(), "of %d replicas before the drain, those on the removed disk",
			volume.ReplicaCount)
		exitErr := node.Stop()
		require.ErrorContains(t, exitErr, "was removed from the cluster, and has erased its replicas")
		require.Equal(t, protocol.Code_VOLUME_NOT_FOUND, protocol.GetCode(exitErr))
		require.Zero(t, f.CountUnreadableKeys(keys))
		node.Start()
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, node.Stop(), "was removed from the cluster")
	})
}
