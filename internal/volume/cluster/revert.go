package cluster

import "github.com/zalvora/zalstore/internal/protocol"

// heartbeatExchange is a heartbeat and the response that names a leader. Both are nil for a refusal by another cluster.
type heartbeatExchange struct {
	heartbeat *protocol.Heartbeat
	response  *protocol.HeartbeatResponse
	// isFromLeader means that the responder has applied every registration that preceded the heartbeat.
	isFromLeader bool
}

// isReverted reports whether the cluster has seen this process further along than it is now, as after the return to a
// snapshot of a running machine (R12). New writes can hide the gap in the log position, and a partition the gap in the
// heartbeats, but a volume that sends no heartbeats gets no writes.
func (m *Member) isReverted(exchange heartbeatExchange) bool {
	epoch, response := m.status.Load().Epoch, exchange.response
	if epoch == 0 || exchange.heartbeat.GetEpoch() != epoch {
		return false
	}
	return response.HighestSequence > m.heartbeatSequence.Load() ||
		response.RequiredEpoch == epoch && response.RequiredLogPosition > m.store.GetPosition().Sequence
}

// hasStaleEpoch reports whether the logged epoch is not the volume's. It is lower after a rollback of the coordinators.
func (m *Member) hasStaleEpoch(exchange heartbeatExchange) bool {
	epoch, loggedEpoch := m.status.Load().Epoch, exchange.response.GetVolume().GetEpoch()
	return loggedEpoch > epoch || loggedEpoch < epoch && exchange.isFromLeader && exchange.heartbeat.Epoch == epoch
}
