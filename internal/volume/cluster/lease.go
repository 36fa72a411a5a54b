package cluster

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// handleGrantLease needs no access level, because an audit, a rollback or a failing disk does not change which cluster
// owns the volume. A new disk belongs to no cluster and grants nothing: it may replace one that a restore has fenced.
func (m *Member) handleGrantLease(_ context.Context, request *protocol.LeaseRequest) (*protocol.Empty, error) {
	if current := m.status.Load(); current.ClusterID == 0 || current.VolumeID == 0 {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "the volume has not registered")
	}
	if err := m.AdmitRequest(request, accessNone); err != nil {
		return nil, err
	}
	if m.isFenced() {
		return nil, m.newFenceError()
	}
	return &protocol.Empty{}, nil
}
