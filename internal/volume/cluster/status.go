package cluster

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Access is what R12 allows a volume to do. Each level includes the lower ones.
type Access int

const (
	// accessNone lasts until the first registration of this process.
	accessNone Access = iota
	// AccessMaintain allows decisions, deletions and checks, while the disk may be an old copy.
	AccessMaintain
	// AccessRead allows client reads. It is never revoked, because a replica that is missing only fails its read.
	AccessRead
	// AccessVote requires that the epoch is current and durable, that no audit is pending, and that the volume is not
	// ahead (R20).
	AccessVote
)

// Status is immutable. Only MaintainRegistration replaces it.
type Status struct {
	identity
	access Access
	// Epoch is 0 until this process has registered. firstEpoch is the first other value.
	Epoch          uint64
	firstEpoch     uint64
	isEpochDurable bool
	needsAudit     bool
	// hasMoved means that this process has moved the disk to a restored cluster. The audit then checks older metadata,
	// not an older disk, so reads do not wait for it.
	hasMoved  bool
	markState protocol.MarkState
	// isUnlisted means that the volume's cluster was rolled back to before its first registration. The volume then
	// moves to that cluster like one that was added after a backup, and gets a new ID.
	isUnlisted bool
	// clusterVersion is the highest version of its cluster to which this process has raised the data directory.
	clusterVersion protocol.ClusterVersion
}

// setStatus derives the access level from the other fields of next, and publishes the result.
func (m *Member) setStatus(next Status) {
	switch {
	case next.Epoch == 0:
		next.access = accessNone
	case next.needsAudit && next.access < AccessRead && !next.hasMoved:
		next.access = AccessMaintain
	case next.needsAudit || !next.isEpochDurable || next.markState != protocol.MarkState_MARK_CONTAINED:
		next.access = AccessRead
	default:
		next.access = AccessVote
	}
	previous := m.status.Swap(&next)
	m.assertTransition(previous, &next)
	if *previous != next {
		m.AnnounceStatus()
	}
}

// assertTransition checks the invariants of R12 that the volume alone maintains.
func (m *Member) assertTransition(previous, next *Status) {
	var violation string
	switch {
	case next.DiskID != previous.DiskID ||
		previous.VolumeID != 0 && !previous.isUnlisted && next.identity != previous.identity:
		violation = "identity has changed"
	case previous.access >= AccessRead && next.access < AccessRead:
		violation = "reads are revoked"
	case next.access == AccessVote && next.Epoch != m.store.GetPosition().Epoch:
		violation = "store has another epoch than the votes"
	case previous.access == AccessVote && next.Epoch != previous.Epoch:
		violation = "votes continued during a registration"
	default:
		return
	}
	panic(fmt.Sprintf("volume: %s, from status %+v to %+v", violation, *previous, *next))
}

func (m *Member) isReady() bool {
	return m.status.Load().access == AccessVote && !m.isStopping.Load() && !m.disk.HasUnlinkedFiles()
}

// AnnounceStatus updates the readiness and requests a heartbeat.
func (m *Member) AnnounceStatus() {
	m.publishReadiness()
	m.heartbeatRequests.Notify()
}

// AddressedRequest names the volume that it is meant for.
type AddressedRequest interface {
	GetClusterId() protocol.ClusterID
	GetVolumeId() protocol.VolumeID
}

// AdmitRequest fails unless request is meant for this volume (R7) and the volume has the required access.
func (m *Member) AdmitRequest(request AddressedRequest, required Access) error {
	switch current := m.status.Load(); {
	case current.ClusterID != 0 && request.GetClusterId() != current.ClusterID:
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"request is for cluster %016x, but the volume belongs to %016x", request.GetClusterId(), current.ClusterID)
	case current.VolumeID != 0 && request.GetVolumeId() != current.VolumeID:
		return protocol.Errorf(protocol.Code_WRONG_VOLUME, "request is for volume %d, but this is volume %d",
			request.GetVolumeId(), current.VolumeID)
	case required == AccessVote && m.isFenced():
		return m.newFenceError()
	default:
		return current.CheckAccess(required)
	}
}

// CheckAccess fails if the volume lacks the required access.
func (s *Status) CheckAccess(required Access) error {
	switch {
	case s.access >= required:
		return nil
	case s.markState != protocol.MarkState_MARK_CONTAINED:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has seen changes that the metadata lacks",
			s.VolumeID)
	case s.needsAudit:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is being audited", s.VolumeID)
	default:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is registering (epoch %d)", s.VolumeID, s.Epoch)
	}
}

// CheckTerm refuses a replica that would stay pending for ever, and keep the volume from moving to a restored cluster.
func (m *Member) CheckTerm(id protocol.TransactionID) error {
	term, _ := protocol.SplitTransactionID(id)
	if limit := m.lastKnownTerm.Load() + protocol.MaxTermDistance/2; term > limit {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "transaction has term %d, expected at most %d", term, limit)
	}
	return nil
}

// CanVote reports whether the status has AccessVote.
func (s *Status) CanVote() bool {
	return s.access == AccessVote
}
