package liveness

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Health is what heartbeats and the logged state together say about a volume. Each field implies the previous one.
type Health struct {
	// IsLive means that the volume sends heartbeats with its current epoch.
	IsLive bool
	// IsServing means that the volume needs no audit, so its replicas can be read.
	IsServing bool
	// IsWritable means that the volume is active and accepts new replicas.
	IsWritable bool
	// IsPreferred means that the volume has not been down recently.
	IsPreferred bool
}

// Volume is a volume's logged state and its health.
type Volume struct {
	*protocol.Volume
	Health
	Route *protocol.VolumeRoute
}

// Snapshot is an immutable view of all volumes that have not been removed.
type Snapshot struct {
	// Volumes and Routes are in ascending volume ID.
	Volumes []*Volume
	Routes  []*protocol.VolumeRoute
	// RoutesVersion is a hash of Routes, so coordinators that agree on them report the same version.
	RoutesVersion uint64
	Placement     *placement.Table
	ServingCount  int
	WritableCount int

	volumeByID map[protocol.VolumeID]*Volume
}

// NewSnapshot returns a snapshot of volumes, which are in ascending volume ID, and sets their routes.
func NewSnapshot(volumes []*Volume) *Snapshot {
	snapshot := &Snapshot{Volumes: volumes, volumeByID: make(map[protocol.VolumeID]*Volume, len(volumes))}
	candidates := make([]placement.Candidate, len(volumes))
	routesHash := xxh3.New()
	for index, volume := range volumes {
		volume.Route = &protocol.VolumeRoute{VolumeId: volume.VolumeId, Address: volume.Address, IsLive: volume.IsServing}
		_, _ = fmt.Fprintln(routesHash, volume.VolumeId, volume.Address, volume.IsServing)
		candidates[index] = placement.Candidate{VolumeID: volume.VolumeId, FailureDomain: volume.FailureDomain, Weight: volume.Weight}
		snapshot.volumeByID[volume.VolumeId] = volume
		snapshot.Routes = append(snapshot.Routes, volume.Route)
		if volume.IsServing {
			snapshot.ServingCount++
		}
		if volume.IsWritable {
			snapshot.WritableCount++
		}
	}
	snapshot.RoutesVersion = routesHash.Sum64()
	snapshot.Placement = placement.NewTable(candidates)
	return snapshot
}

// GetVolume returns the volume with the given ID. An ID that the snapshot lacks is reported as a removed volume.
func (s *Snapshot) GetVolume(id protocol.VolumeID) *Volume {
	if volume := s.volumeByID[id]; volume != nil {
		return volume
	}
	return &Volume{Volume: &protocol.Volume{VolumeId: id, State: protocol.VolumeState_VOLUME_REMOVED}}
}

// SharesFailureDomain reports whether two volumes are in the same named failure domain.
func (v *Volume) SharesFailureDomain(other *Volume) bool {
	return v.FailureDomain != "" && v.FailureDomain == other.FailureDomain
}

// CountSharedDomains returns the number of pairs in volumeIDs that share a failure domain.
func (s *Snapshot) CountSharedDomains(volumeIDs []protocol.VolumeID) int {
	count := 0
	for index, id := range volumeIDs {
		for _, otherID := range volumeIDs[:index] {
			if s.GetVolume(id).SharesFailureDomain(s.GetVolume(otherID)) {
				count++
			}
		}
	}
	return count
}

// SelectWritable returns up to count writable volumes for owner's key that are not in existing. A volume that was down
// recently is selected only to reach count or to gain a failure domain, and one that isAvoided reports only to reach
// count. isAvoided may be nil.
func (s *Snapshot) SelectWritable(
	owner *protocol.Owner, count int, existing []protocol.VolumeID, isAvoided func(protocol.VolumeID) bool,
) []protocol.VolumeID {
	isWritable := func(id protocol.VolumeID) bool { return s.GetVolume(id).IsWritable }
	isAllowed := func(id protocol.VolumeID) bool { return isAvoided == nil || !isAvoided(id) }
	preferred := s.Placement.Select(owner.Bucket, owner.Key, count, existing, func(id protocol.VolumeID) bool {
		return s.GetVolume(id).IsPreferred && isAllowed(id)
	})
	sharedCount := s.CountSharedDomains(append(preferred, existing...))
	if len(preferred) == count && sharedCount == 0 {
		return preferred
	}
	allowed := s.Placement.Select(owner.Bucket, owner.Key, count, existing, func(id protocol.VolumeID) bool {
		return isWritable(id) && isAllowed(id)
	})
	used := slices.Concat(existing, allowed)
	switch {
	case len(allowed) < count:
		return append(allowed, s.Placement.Select(owner.Bucket, owner.Key, count-len(allowed), used, isWritable)...)
	case len(preferred) < count || s.CountSharedDomains(used) < sharedCount:
		return allowed
	default:
		return preferred
	}
}
