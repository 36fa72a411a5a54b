package liveness

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Usage is what a volume's last heartbeat says about its content and load. It is the zero value until the first one.
type Usage struct {
	Space protocol.Space
	// StoredReplicaCount includes the replicas that are staged or await their deletion.
	StoredReplicaCount uint64
	backgroundSlowdown float64
}

func getUsage(heartbeat *protocol.Heartbeat) Usage {
	storedBytes := cmp.Or(heartbeat.GetStoredBytes(), heartbeat.GetLiveBytes()+heartbeat.GetStagedBytes())
	return Usage{
		Space:              protocol.Space{StoredBytes: int64(storedBytes), FreeBytes: int64(heartbeat.GetFreeBytes())},
		StoredReplicaCount: heartbeat.GetReplicaCount(),
		backgroundSlowdown: heartbeat.GetBackgroundSlowdown(),
	}
}

func computeMedianSlowdown(volumes []*Volume) float64 {
	var slowdowns []float64
	for _, volume := range volumes {
		if volume.IsServing {
			slowdowns = append(slowdowns, volume.backgroundSlowdown)
		}
	}
	if slices.Sort(slowdowns); len(slowdowns) > 0 && slowdowns[len(slowdowns)/2] > 1 {
		return slowdowns[len(slowdowns)/2]
	}
	return 1
}

// AcceptsPut reports whether the volume can take a put of sizeBytes now.
func (v *Volume) AcceptsPut(sizeBytes uint32) bool {
	return v.IsWritable && !v.IsFullFor(sizeBytes)
}

// IsFullFor reports whether the volume is known to lack the space for a put of sizeBytes.
func (v *Volume) IsFullFor(sizeBytes uint32) bool {
	return (v.IsLive || v.Usage != Usage{}) && !v.Space.CanStore(int64(sizeBytes), protocol.PutFullnessLimit)
}

// newTables weights the volumes by their free space for puts. For copies all are equal, or an empty disk would receive
// most of a repair and limit its rate (R26).
func newTables(volumes []*Volume) (putTable, copyTable *placement.Table) {
	candidates := make([]placement.Candidate, len(volumes))
	for index, volume := range volumes {
		candidates[index] = placement.Candidate{VolumeID: volume.VolumeId, FailureDomain: volume.FailureDomain, Weight: 1}
	}
	copyTable = placement.NewTable(candidates)
	for index, volume := range volumes {
		if candidates[index].Weight = 0; volume.AcceptsPut(0) {
			candidates[index].Weight = float64(volume.Space.FreeBytes)
		}
	}
	placement.LimitWeights(candidates)
	return placement.NewTable(candidates), copyTable
}

// CheckWritable returns nil if the volumes can take a put of sizeBytes now. The error has Code_CLUSTER_FULL if they
// could not even after those that are down have returned, and otherwise Code_TOO_FEW_VOLUMES.
func (s *Snapshot) CheckWritable(sizeBytes uint32) error {
	err := s.CheckPuts("live and writable", func(volume *Volume) bool { return volume.AcceptsPut(sizeBytes) })
	if err == nil {
		var writableIDs []protocol.VolumeID
		for _, volume := range s.Volumes {
			if volume.AcceptsPut(sizeBytes) {
				writableIDs = append(writableIDs, volume.VolumeId)
			}
		}
		return s.CheckMaintenance(writableIDs, sizeBytes)
	}
	if s.CheckPuts("active", (*Volume).IsActive) != nil {
		return err
	}
	hasSpace := func(volume *Volume) bool { return volume.IsActive() && !volume.IsFullFor(sizeBytes) }
	if spaceErr := s.CheckPuts("not full", hasSpace); spaceErr != nil {
		return protocol.Errorf(protocol.Code_CLUSTER_FULL, "cluster is full: %v", spaceErr)
	}
	return err
}
