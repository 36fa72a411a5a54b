package liveness

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Health is what heartbeats and the logged state together say about a volume. Each of the first four fields implies
// the previous one.
type Health struct {
	// IsLive means that the volume sends heartbeats with its current epoch, and that its disk is not hung.
	IsLive bool
	// IsServing means that the volume needs no audit, so its replicas can be read.
	IsServing bool
	// IsWritable means that the volume is active and accepts new replicas.
	IsWritable bool
	// IsPreferred means that the volume is not slow, and has not been down recently.
	IsPreferred bool

	// IsReconnecting means that the volume has just returned from a silence, so clients may not reach it yet.
	IsReconnecting bool
	// HasUnlinkedFiles means that the volume is live, but may lose its replicas when it stops.
	HasUnlinkedFiles bool
	// IsFlapping means that the volume is live, but has not stayed so for flapWindow since the first of its last 5
	// outages.
	IsFlapping bool
	// SlowReason is the symptom for which the volume is slow, or "". IsReadLast outlasts it, until the votes after the
	// volume's return have been judged.
	SlowReason string
	IsReadLast bool
	// pendingMaintenanceCount is the number of unreleased calls of Tracker.AddPendingMaintenance for the volume.
	pendingMaintenanceCount int
}

// Volume is a volume's logged state and its health.
type Volume struct {
	*protocol.Volume
	Health
	Usage
	Route *protocol.VolumeRoute
	// IsReplaced means that the volume is lost and another disk has taken its address.
	IsReplaced bool
}

// Snapshot is an immutable view of all volumes that have not been removed.
type Snapshot struct {
	// Volumes and Routes are in ascending volume ID.
	Volumes []*Volume
	Routes  []*protocol.VolumeRoute
	// RoutesVersion is a hash of what clients use of Routes, so coordinators that agree report the same version.
	RoutesVersion uint64
	// MedianSlowdown is that of the serving volumes' pacers. A few slow disks do not change it.
	MedianSlowdown float64
	// HealthVersion changes with the state or health of a volume, but not with its Usage.
	HealthVersion               uint64
	PutPlacement, CopyPlacement *placement.Table
	Domains                     *placement.Domains
	ServingCount                int
	WritableCount               int
	// ReadLastIDs holds the volumes that reads should try last.
	ReadLastIDs []protocol.VolumeID

	volumeByID map[protocol.VolumeID]*Volume
	// avoidsReconnecting means that some volumes are reconnecting, and the others suffice for a put.
	avoidsReconnecting bool
}

// NewSnapshot returns a snapshot of volumes, which are in ascending volume ID, and sets their routes.
func NewSnapshot(volumes []*Volume) *Snapshot {
	snapshot := &Snapshot{Volumes: volumes, volumeByID: make(map[protocol.VolumeID]*Volume, len(volumes))}
	descriptions := make([]*protocol.Volume, len(volumes))
	routesHash := xxh3.New()
	for index, volume := range volumes {
		descriptions[index] = volume.Volume
		volume.Route = &protocol.VolumeRoute{
			VolumeId:   volume.VolumeId,
			Address:    volume.Address,
			DiskHash:   protocol.HashDiskID(volume.DiskId),
			IsLive:     volume.IsServing,
			IsAuditing: volume.IsLive && !volume.IsServing,

			FailureDomainHash: protocol.HashFailureDomain(volume.FailureDomain),
		}
		_, _ = fmt.Fprintln(routesHash, volume.VolumeId, volume.Address, volume.IsServing, volume.Route.DiskHash,
			volume.Route.FailureDomainHash)
		snapshot.volumeByID[volume.VolumeId] = volume
		snapshot.Routes = append(snapshot.Routes, volume.Route)
		if volume.IsServing {
			snapshot.ServingCount++
		}
		if volume.AcceptsPut(0) {
			snapshot.WritableCount++
		}
	}
	snapshot.RoutesVersion = routesHash.Sum64()
	snapshot.PutPlacement, snapshot.CopyPlacement = newTables(volumes)
	snapshot.Domains = placement.NewDomains(descriptions)
	snapshot.ReadLastIDs = listReadLast(volumes)
	snapshot.MedianSlowdown = computeMedianSlowdown(volumes)
	isReconnecting := func(volume *Volume) bool { return volume.IsReconnecting }
	snapshot.avoidsReconnecting = slices.ContainsFunc(volumes, isReconnecting) &&
		snapshot.CheckPuts("", func(volume *Volume) bool { return volume.AcceptsPut(0) && !volume.IsReconnecting }) == nil
	markReplacedVolumes(volumes)
	return snapshot
}

func markReplacedVolumes(volumes []*Volume) {
	for _, volume := range volumes {
		volume.IsReplaced = volume.IsLost() && slices.ContainsFunc(volumes, func(other *Volume) bool {
			return placement.IsReplacedBy(volume.Volume, other.Volume, other.IsLive)
		})
	}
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
	return v.FailureDomain != "" &&
		protocol.NormalizeFailureDomain(v.FailureDomain) == protocol.NormalizeFailureDomain(other.FailureDomain)
}

// IsActive reports whether the volume is neither draining, lost nor removed.
func (v *Volume) IsActive() bool {
	return v.State == protocol.VolumeState_VOLUME_ACTIVE
}

// IsLost reports whether the volume has been declared lost or replaced.
func (v *Volume) IsLost() bool {
	return v.State == protocol.VolumeState_VOLUME_LOST
}

// IsInMaintenance reports whether an operator has exempted the volume from repair, or is about to.
func (v *Volume) IsInMaintenance() bool {
	return v.MaintenanceEndLogTime != 0 || v.pendingMaintenanceCount > 0
}

// VoterView is what another voter reports of the volumes that it knows.
type VoterView struct {
	Address           string
	IsLive, IsServing map[protocol.VolumeID]bool
	IsDiskFull        bool
}
