package rollback

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ConfirmMarks returns nil only once protocol.RollbackVolumeCount volumes have synced a mark that covers the state that
// is applied now. Unlike SyncMutation, no failure or timeout waives that.
func (i *Issuer) ConfirmMarks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*markSyncTimeout)
	defer cancel()
	index, volumeIDs := i.config.Store.GetAppliedState().Index, i.selectMarkVolumes()
	results := make(chan bool, len(volumeIDs))
	for _, id := range volumeIDs {
		i.config.Goroutines.Go(func() { results <- i.syncMarkAtIndex(ctx, id, index) })
	}
	syncedCount := 0
	for range volumeIDs {
		if <-results {
			if syncedCount++; syncedCount == protocol.RollbackVolumeCount {
				return nil
			}
		}
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "%d volumes have synced a mark of log index %d, expected %d",
		syncedCount, index, protocol.RollbackVolumeCount)
}

func (i *Issuer) syncMarkAtIndex(ctx context.Context, id protocol.VolumeID, minIndex uint64) (isSynced bool) {
	request := &protocol.DecisionsRequest{ClusterId: i.config.ClusterID, VolumeId: id}
	if request.Mark, request.MarkSignature = i.IssueMark(id); request.Mark.GetIndex() < minIndex {
		return false
	}
	peer := i.config.Client.GetPeer(i.config.Liveness.GetSnapshot().GetVolume(id).Address)
	_, err := protocol.MethodSyncMark.Call(ctx, peer, request)
	return err == nil
}
