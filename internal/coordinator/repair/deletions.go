package repair

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	deletionInterval  = time.Second
	deletionBatchSize = 8192
	// batchCallTimeout bounds a call that makes a volume delete or check one batch of replicas.
	batchCallTimeout = 30 * time.Second
)

// deliverDeletions empties the due part of every live volume's deletion queue. An entry stays queued until the volume
// has confirmed its removal, so a volume may return after any delay. A slow volume delays no other.
func (m *Manager) deliverDeletions(ctx context.Context) {
	var deliveries sync.WaitGroup
	var busyVolumeIDs sync.Map
	async.RunPeriodically(ctx, deletionInterval, func() {
		for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
			if !volume.IsServing {
				continue
			}
			if _, isBusy := busyVolumeIDs.LoadOrStore(volume.VolumeId, true); isBusy {
				continue
			}
			deliveries.Go(func() {
				defer busyVolumeIDs.Delete(volume.VolumeId)
				m.logFailure(ctx, m.deliverVolumeDeletions(ctx, volume), "deletions were not delivered", "volume_id", volume.VolumeId)
			})
		}
	})
	deliveries.Wait()
}

func (m *Manager) deliverVolumeDeletions(ctx context.Context, volume *liveness.Volume) error {
	for {
		ids, cursor, err := m.config.Store.ListDueDeletions(
			volume.VolumeId, m.config.Proposer.GetLogTime(), m.config.DeletionGrace, deletionBatchSize)
		if err != nil || len(ids) == 0 {
			return err
		}
		if err := m.deleteReplicas(ctx, volume, ids); err != nil {
			return err
		}
		done := &protocol.DeletionsDone{VolumeId: volume.VolumeId, Cursor: cursor}
		_, err = m.config.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_DeletionsDone{DeletionsDone: done}})
		if err != nil || len(ids) < deletionBatchSize {
			return err
		}
	}
}

func (m *Manager) deleteReplicas(ctx context.Context, volume *liveness.Volume, ids []protocol.TransactionID) error {
	ctx, cancel := context.WithTimeout(ctx, batchCallTimeout)
	defer cancel()
	request := &protocol.DeleteReplicasRequest{ClusterId: m.config.ClusterID, VolumeId: volume.VolumeId, TransactionIds: ids}
	_, err := protocol.MethodDeleteReplicas.Call(ctx, m.config.Client.GetPeer(volume.Address), request)
	return err
}
