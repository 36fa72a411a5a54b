package txn

import (
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxOutcomeBatchesPerTick keeps the leader's calls to a large cluster from delaying Raft and client traffic. Each of
// 1,000 volumes still gets its batch within 2 s.
const maxOutcomeBatchesPerTick = 32

// outcomeBatches holds, by volume, the applied outcomes that have not been sent.
type outcomeBatches struct {
	byVolume map[protocol.VolumeID]*protocol.DecisionsRequest
	// queue holds the same batches, oldest first.
	queue []*protocol.DecisionsRequest
}

func (b *outcomeBatches) takeOldest(maxCount int) []*protocol.DecisionsRequest {
	taken := b.queue[:min(maxCount, len(b.queue))]
	b.queue = b.queue[len(taken):]
	for _, batch := range taken {
		delete(b.byVolume, batch.VolumeId)
	}
	return taken
}

// addDecision ignores an abort, because the leader's word alone erases nothing (R20). The volumes ask about it.
func (b *outcomeBatches) addDecision(decision state.Decision) {
	if !decision.IsCommitted {
		return
	}
	for _, volumeID := range decision.Prepare.VolumeIds {
		batch := b.byVolume[volumeID]
		if batch == nil {
			batch = &protocol.DecisionsRequest{VolumeId: volumeID}
			b.byVolume[volumeID], b.queue = batch, append(b.queue, batch)
		}
		batch.PublishTransactionIds = append(batch.PublishTransactionIds, decision.Prepare.TransactionId)
	}
}

// sendOutcomes sends the oldest batches to live volumes, once. No client waits for one (R9), and a volume that misses
// it resolves its staged replicas by itself (R6).
func (m *Manager) sendOutcomes(maxBatchCount int) {
	m.outcomesMutex.Lock()
	batches := m.unsent.takeOldest(maxBatchCount)
	m.outcomesMutex.Unlock()

	if len(batches) == 0 {
		return
	}
	volumes := m.config.GetVolumes()
	for _, batch := range batches {
		if volume := volumes.GetVolume(batch.VolumeId); volume.IsLive {
			batch.ClusterId = m.config.ClusterID
			batch.Mark, batch.MarkSignature = m.config.GetMark(batch.VolumeId)
			protocol.MethodApplyDecisions.Start(m.config.Client.GetPeer(volume.Address), batch, nil,
				func(*protocol.Empty, *buffer.Buffer, error) {})
		}
	}
}
