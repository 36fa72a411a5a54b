package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// OwnedChunk is a chunk and the row that holds it.
type OwnedChunk struct {
	Owner *protocol.Owner
	Chunk *protocol.Chunk
}

// FragmentChecker has volumes read their fragments from disk, within the repair rate.
type FragmentChecker struct {
	manager *Manager
	// failedIDs has a key for each volume that has failed a call. Those are not called again, so that a hung disk costs
	// batchCallTimeout only once.
	failedIDs sync.Map
}

// NewFragmentChecker returns a checker for one scan.
func (m *Manager) NewFragmentChecker() *FragmentChecker {
	return &FragmentChecker{manager: m}
}

// CountIntactFragments returns, for each of stripes, the number of fragments that their volumes have verified during
// the call. It queues the damaged ones for repair.
func (c *FragmentChecker) CountIntactFragments(ctx context.Context, stripes []OwnedChunk) []int {
	// indexesByVolume maps each fragment's transaction ID to its index in stripes.
	indexesByVolume := map[protocol.VolumeID]map[protocol.TransactionID]int{}
	for index, stripe := range stripes {
		for _, name := range stripe.Chunk.Replicas {
			if indexesByVolume[name.VolumeId] == nil {
				indexesByVolume[name.VolumeId] = map[protocol.TransactionID]int{}
			}
			indexesByVolume[name.VolumeId][name.TransactionId] = index
		}
	}
	intactCounts, volumes := make([]int, len(stripes)), c.manager.config.Liveness.GetSnapshot()
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for volumeID, indexes := range indexesByVolume {
		volume := volumes.GetVolume(volumeID)
		if _, hasFailed := c.failedIDs.Load(volumeID); hasFailed || !volume.IsServing {
			continue
		}
		checks.Go(func() {
			intactIDs, err := c.manager.verifyFragments(ctx, volume, stripes, indexes)
			if c.manager.logFailure(ctx, err, "fragments were not checked", "volume_id", volumeID); err != nil {
				c.failedIDs.Store(volumeID, true)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, id := range intactIDs {
				intactCounts[indexes[id]]++
			}
		})
	}
	checks.Wait()
	return intactCounts
}

// verifyFragments returns the keys of indexes whose fragments are intact on volume.
func (m *Manager) verifyFragments(
	ctx context.Context, volume *liveness.Volume, stripes []OwnedChunk, indexes map[protocol.TransactionID]int,
) ([]protocol.TransactionID, error) {
	request := &protocol.CheckReplicasRequest{
		ClusterId: m.config.ClusterID, VolumeId: volume.VolumeId, VerifyPayload: true,
	}
	costBytes := 0
	for id, index := range indexes {
		request.TransactionIds = append(request.TransactionIds, id)
		costBytes += max(int(stripes[index].Chunk.EstimateShardBytes()), minCopyCostBytes)
	}
	slices.Sort(request.TransactionIds)
	if err := m.waitForThrottle(ctx, func(ctx context.Context, t *throttle) error {
		return waitForBytes(ctx, int(t.getVolumeSlowdown()*float64(costBytes)), t.getLimits(volume.VolumeId).outgoingBytes)
	}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, batchCallTimeout)
	defer cancel()
	response, err := protocol.MethodCheckReplicas.Call(ctx, m.config.Client.GetPeer(volume.Address), request)
	if err != nil {
		return nil, err
	}
	var damaged []*protocol.OwnedReplica
	intactIDs := slices.DeleteFunc(request.TransactionIds, func(id protocol.TransactionID) bool {
		isDamaged := slices.Contains(response.DamagedTransactionIds, id)
		if isDamaged {
			damaged = append(damaged, &protocol.OwnedReplica{TransactionId: id, Owner: stripes[indexes[id]].Owner})
		}
		return isDamaged
	})
	if len(damaged) > 0 {
		err = m.markDamaged(ctx, volume.VolumeId, damaged)
	}
	return intactIDs, err
}
