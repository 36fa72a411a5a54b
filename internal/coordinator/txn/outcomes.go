package txn

import (
	"github.com/zalvora/zalstore/internal/buffer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// outcomeBatches holds, by volume, the outcomes that were applied during the current tick.
type outcomeBatches map[protocol.VolumeID]*protocol.DecisionsRequest

func (b outcomeBatches) addDecision(decision metadata.Decision) {
	for _, volumeID := range decision.Prepare.VolumeIds {
		batch := b[volumeID]
		if batch == nil {
			batch = &protocol.DecisionsRequest{VolumeId: volumeID}
			b[volumeID] = batch
		}
		if decision.IsCommitted {
			batch.PublishTransactionIds = append(batch.PublishTransactionIds, decision.Prepare.TransactionId)
		} else {
			batch.DiscardTransactionIds = append(batch.DiscardTransactionIds, decision.Prepare.TransactionId)
		}
	}
}

// sendOutcomes sends each live volume its batch, once. No client waits for it (R9), and a volume that misses it
// resolves its staged replicas by itself (R6).
func (m *Manager) sendOutcomes() {
	m.mutex.Lock()
	batches := m.unsent
	m.unsent = make(outcomeBatches, len(batches))
	m.mutex.Unlock()

	volumes := m.config.GetVolumes()
	for volumeID, batch := range batches {
		if volume := volumes.GetVolume(volumeID); volume.IsLive {
			batch.ClusterId = m.config.ClusterID
			protocol.MethodApplyDecisions.Start(m.config.Client.GetPeer(volume.Address), batch, nil,
				func(*protocol.Empty, *buffer.Buffer, error) {})
		}
	}
}
