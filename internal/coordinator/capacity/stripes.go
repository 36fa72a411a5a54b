package capacity

import (
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// CheckStripeDrain returns an error if the widest stripe would not fit on the active volumes without the volume id
// (R29). Unless isForced, a stripe must also still survive the loss of a failure domain and a further volume.
func (c Cluster) CheckStripeDrain(id protocol.VolumeID, isForced bool) error {
	var remainingIDs []protocol.VolumeID
	var descriptions []*protocol.Volume
	for _, volume := range c.Volumes {
		if volume.VolumeId == id {
			continue
		}
		if descriptions = append(descriptions, volume.Volume); volume.IsActive() {
			remainingIDs = append(remainingIDs, volume.VolumeId)
		}
	}
	domains := placement.NewDomains(descriptions)
	for _, shape := range c.Stripes.GetShapes() {
		layout := protocol.GetStripeLayout(shape)
		if count := domains.CountWithinLimit(remainingIDs, domains.GetCopyLimit(layout)); count < layout.CountShards() {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "volume %d cannot be drained: the other active volumes "+
				"can hold %d of the %d fragments of a %s stripe; add volumes", id, count, layout.CountShards(), layout)
		}
		limit := layout.CountRedundant() - 1
		if !isForced && c.Domains.GetDomainLimit(layout) <= limit &&
			domains.CountWithinLimit(remainingIDs, limit) < layout.CountShards() {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "without volume %d, a %s stripe would not survive the "+
				"loss of a failure domain and a further volume; add volumes, or use --force", id, layout)
		}
	}
	return nil
}

// computeMaxDomainCount returns the most replicas and fragments that a well-spread cluster with totalCount of them has
// in one failure domain.
func (c Cluster) computeMaxDomainCount(totalCount uint64) uint64 {
	replicasPerDomain := uint64(max(protocol.PutShardCount+1-c.Domains.Count(), 1))
	count := (totalCount - min(totalCount, c.Stripes.CountFragments())) / protocol.PutShardCount * replicasPerDomain
	for _, shape := range c.Stripes.GetShapes() {
		count += shape.ChunkCount * uint64(c.Domains.GetSeparationLimit(protocol.GetStripeLayout(shape)))
	}
	return count
}

// NeedsSpaceForRepair reports whether conversion has to wait until a backup has freed the former replicas, because
// further fragments would use up the headroom. A cluster without headroom still converts with about a tenth of its
// space for copies, because conversion is what gives it more.
func (c Cluster) NeedsSpaceForRepair() bool {
	var spareBytes int64
	for _, volume := range c.Volumes {
		if volume.IsActive() {
			spareBytes += volume.Space.GetBytesBelow(protocol.CopyFullnessLimit)
		}
	}
	// The fragments take about half the space of the former replicas.
	if int64(c.Stripes.GetFormerReplicaBytes()) <= spareBytes/4 {
		return false
	}
	// The margin covers unreported conversions, and uneven space: few volumes can take a fragment of a given stripe.
	domainName, headroomBytes := c.ComputeHeadroom()
	return domainName != "" && headroomBytes <= spareBytes/2
}
