package cluster

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Serve adds the methods to server that concern only the volume's cluster state.
func (m *Member) Serve(server *rpc.Server) {
	m.witness.Serve(server)
	protocol.MethodSyncMark.Handle(server, m.handleSyncMark)
	protocol.MethodGrantLease.Handle(server, m.handleGrantLease)
	protocol.MethodEndRetention.Handle(server, m.handleEndRetention)
	protocol.MethodRecordMembership.Handle(server, m.handleRecordMembership)
	protocol.MethodGetMembership.Handle(server, m.handleGetMembership)
}

func (m *Member) handleSyncMark(ctx context.Context, request *protocol.DecisionsRequest) (*protocol.Empty, error) {
	if err := m.AdmitRequest(request, AccessMaintain); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, m.marks.syncMark(ctx, request, m.heartbeatRequests.Notify)
}

func (m *Member) handleEndRetention(
	ctx context.Context, request *protocol.EndRetentionRequest,
) (*protocol.Empty, error) {
	if err := m.AdmitRequest(request, AccessMaintain); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, m.retention.end(ctx, request.VolumeId, m.membership.forgetUnlistedVolumes)
}

func (m *Member) handleGetMembership(
	_ context.Context, request *protocol.GetMembershipRequest,
) (*protocol.MembershipReport, error) {
	report := &protocol.MembershipReport{
		DiskHash: protocol.HashDiskID(m.status.Load().DiskID[:]), ProcessHash: protocol.HashProcessID(m.processID),
		FirstEpoch: m.status.Load().firstEpoch,
	}
	if report.Membership = m.membership.get().CloneVT(); report.Membership != nil && !request.IncludesHistory {
		report.Membership.Volumes, report.Membership.EndedTerms = nil, nil
	}
	report.Mark, _ = m.marks.getHistory().getLatestMark()
	return report, nil
}

func (m *Member) handleRecordMembership(ctx context.Context, next *protocol.Membership) (*protocol.Empty, error) {
	ownID := m.status.Load().ClusterID
	// A new disk takes the record for the volume whose address it has, so that all disks can be replaced at once.
	if next.Applied == nil && (ownID == 0 || ownID == next.ClusterId) {
		if m.isFenced() { // The new disk would join the replaced cluster, and grant it a lease.
			return nil, m.newFenceError()
		}
		return &protocol.Empty{}, m.membership.edit(ctx, func(stored *protocol.Membership) {
			addUnlistedVolumes(stored, next.Volumes)
		})
	}
	if next.ClusterId != ownID {
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"membership is that of cluster %016x, but the volume belongs to %016x", next.ClusterId, ownID)
	}
	err := m.membership.replace(ctx, next)
	if err == nil {
		m.membership.isReceived.Store(true)
	}
	return &protocol.Empty{}, err
}
