package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// CoordinatorCallTimeout bounds one call of a volume to the coordinators.
const CoordinatorCallTimeout = 10 * time.Second

// CanCallCoordinators reports whether background work may call the cluster. Without a leader each call would poll it.
func (m *Member) CanCallCoordinators() bool {
	return m.status.Load().Epoch != 0 && time.Since(*m.leaderHeardTime.Load()) <= 2*protocol.HeartbeatInterval
}

// CanResolve is false for a volume that is ahead, because no answer about its replicas can be trusted (R20).
func (m *Member) CanResolve() bool {
	return m.CanCallCoordinators() && m.status.Load().markState == protocol.MarkState_MARK_CONTAINED
}

// RequestResolutions asks any one coordinator whether each of replicas is live.
func (m *Member) RequestResolutions(
	ctx context.Context, replicas []*protocol.OwnedReplica,
) ([]protocol.Resolution, error) {
	ctx, cancel := context.WithTimeout(ctx, CoordinatorCallTimeout)
	defer cancel()
	current := m.status.Load()
	response, err := routing.CallAny(ctx, m.router, protocol.MethodResolve, &protocol.ResolveRequest{
		ClusterId: current.ClusterID, VolumeId: current.VolumeID, Replicas: replicas,
	})
	if err == nil && (response.ClusterId != current.ClusterID || len(response.Resolutions) != len(replicas)) {
		return nil, fmt.Errorf("cluster %016x returned %d resolutions, expected %d from cluster %016x",
			response.ClusterId, len(response.Resolutions), len(replicas), current.ClusterID)
	}
	return response.GetResolutions(), err
}

// ReportDamage tells the leader that the volume's replicas in damaged need a repair.
func (m *Member) ReportDamage(ctx context.Context, damaged []*protocol.OwnedReplica) error {
	if len(damaged) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CoordinatorCallTimeout)
	defer cancel()
	_, err := routing.CallLeader(ctx, m.router, protocol.MethodReportDamage,
		&protocol.MarkDamaged{VolumeId: m.status.Load().VolumeID, Replicas: damaged})
	return err
}

// NotifyDamage tells the leader about damage on another volume, without waiting for a response.
func (m *Member) NotifyDamage(damage *protocol.MarkDamaged) {
	routing.NotifyLeader(m.router, protocol.MethodReportDamage, damage)
}

// RefreshVolumeAddresses lets the RPC client learn the other volumes, so that it resolves their names in advance.
func (m *Member) RefreshVolumeAddresses() {
	if m.config.RPCClient.ResolvesNames() && m.CanCallCoordinators() {
		m.router.RequestViews()
	}
}
