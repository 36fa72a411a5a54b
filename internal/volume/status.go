package volume

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
)

// access is what R12 allows a volume to do. Each level includes the lower ones.
type access int

const (
	// accessNone lasts until the first registration of this process.
	accessNone access = iota
	// accessMaintain allows decisions, deletions and checks, while the disk may be an old copy.
	accessMaintain
	// accessRead allows client reads. It is never revoked, because a replica that is missing only fails its read.
	accessRead
	// accessVote requires that the epoch is current and durable, that no audit is pending, and that the volume is not
	// ahead (R20).
	accessVote
)

// status is immutable. Only maintainRegistration replaces it.
type status struct {
	identity
	access access
	// epoch is 0 until this process has registered. firstEpoch is the first other value.
	epoch          uint64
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
func (v *volume) setStatus(next status) {
	switch {
	case next.epoch == 0:
		next.access = accessNone
	case next.needsAudit && next.access < accessRead && !next.hasMoved:
		next.access = accessMaintain
	case next.needsAudit || !next.isEpochDurable || next.markState != protocol.MarkState_MARK_CONTAINED:
		next.access = accessRead
	default:
		next.access = accessVote
	}
	previous := v.status.Swap(&next)
	v.assertTransition(previous, &next)
	if *previous != next {
		v.announceStatus()
	}
}

// assertTransition checks the invariants of R12 that the volume alone maintains.
func (v *volume) assertTransition(previous, next *status) {
	var violation string
	switch {
	case next.DiskID != previous.DiskID ||
		previous.VolumeID != 0 && !previous.isUnlisted && next.identity != previous.identity:
		violation = "identity has changed"
	case previous.access >= accessRead && next.access < accessRead:
		violation = "reads are revoked"
	case next.access == accessVote && next.epoch != v.store.Load().GetPosition().Epoch:
		violation = "store has another epoch than the votes"
	case previous.access == accessVote && next.epoch != previous.epoch:
		violation = "votes continued during a registration"
	default:
		return
	}
	panic(fmt.Sprintf("volume: %s, from status %+v to %+v", violation, *previous, *next))
}

func (v *volume) isReady() bool {
	return v.status.Load().access == accessVote && !v.isStopping.Load() && !v.hasUnlinkedFiles()
}

func (v *volume) announceStatus() {
	v.publishReadiness()
	v.heartbeatRequests.Notify()
}

// addressedRequest names the volume that it is meant for.
type addressedRequest interface {
	GetClusterId() protocol.ClusterID
	GetVolumeId() protocol.VolumeID
}

// admitRequest returns the store if request is meant for this volume (R7) and the volume has the required access.
func (v *volume) admitRequest(request addressedRequest, required access) (*chunkstore.Store, error) {
	switch current := v.status.Load(); {
	case current.ClusterID != 0 && request.GetClusterId() != current.ClusterID:
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER,
			"request is for cluster %016x, but the volume belongs to %016x", request.GetClusterId(), current.ClusterID)
	case current.VolumeID != 0 && request.GetVolumeId() != current.VolumeID:
		return nil, protocol.Errorf(protocol.Code_WRONG_VOLUME, "request is for volume %d, but this is volume %d",
			request.GetVolumeId(), current.VolumeID)
	case required == accessVote && v.isFenced():
		return nil, v.newFenceError()
	default:
		return v.store.Load(), current.checkAccess(required)
	}
}

func (s *status) checkAccess(required access) error {
	switch {
	case s.access >= required:
		return nil
	case s.markState != protocol.MarkState_MARK_CONTAINED:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has seen changes that the metadata lacks",
			s.VolumeID)
	case s.needsAudit:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is being audited", s.VolumeID)
	default:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is registering (epoch %d)", s.VolumeID, s.epoch)
	}
}
