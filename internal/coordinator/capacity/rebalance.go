package capacity

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A volume above minSourceFullness moves replicas to volumes that are at least minFullnessGap emptier. Below that,
// puts and deletes even the volumes out at no cost (journal/free-space.md).
const (
	minSourceFullness = 0.8
	minFullnessGap    = 0.1
)

// estimateFullness returns the reported fullness and the one that the metadata implies, the lower first.
func (c Cluster) estimateFullness(volume *liveness.Volume) (lower, upper float64) {
	reported := volume.Space.GetFullness()
	named := volume.Space.AddBytes(c.estimateNamedBytes(volume, 0) - volume.Space.StoredBytes).GetFullness()
	return min(reported, named), max(reported, named)
}

// getDestinationLimit returns the highest fullness of a volume to which source moves replicas, or 0 if it moves none.
func (c Cluster) getDestinationLimit(source *liveness.Volume) float64 {
	if fullness, _ := c.estimateFullness(source); fullness > minSourceFullness && source.IsServing && source.IsActive() {
		return min(fullness-minFullnessGap, protocol.CopyFullnessLimit)
	}
	return 0
}

func (c Cluster) getDestinationFullness(destination *liveness.Volume) float64 {
	if !destination.IsPreferred {
		return 1
	}
	_, fullness := c.estimateFullness(destination)
	return fullness
}

// SelectRebalanceSources returns the volumes that should move replicas, and for which some volume can take one.
func (c Cluster) SelectRebalanceSources() map[protocol.VolumeID]bool {
	var totalCount uint64
	countByDomain, minFullnessByDomain := map[protocol.VolumeID]uint64{}, map[protocol.VolumeID]float64{}
	for _, volume := range c.Volumes {
		domainID := c.getDomainID(volume)
		count := c.GetReplicaCount(volume.VolumeId)
		fullness := c.getDestinationFullness(volume)
		totalCount, countByDomain[domainID] = totalCount+count, countByDomain[domainID]+count
		if previous, isKnown := minFullnessByDomain[domainID]; !isKnown || fullness < previous {
			minFullnessByDomain[domainID] = fullness
		}
	}
	// A domain that has its share of every chunk can take no replica from another, however empty it is.
	maxDomainCount := c.computeMaxDomainCount(totalCount)
	sourceIDs := map[protocol.VolumeID]bool{}
	for _, source := range c.Volumes {
		limit := c.getDestinationLimit(source)
		if limit == 0 || c.GetReplicaCount(source.VolumeId) == 0 {
			continue
		}
		for domainID, fullness := range minFullnessByDomain {
			if fullness < limit && (domainID == c.getDomainID(source) || countByDomain[domainID] < maxDomainCount) {
				sourceIDs[source.VolumeId] = true
				break
			}
		}
	}
	return sourceIDs
}

// PlanRebalance returns the replica of chunk that should move to an emptier volume, and that volume, or nil. The chunk
// keeps its number of domains. One with a replica on a volume that is not active is left to the job for that volume.
func (c Cluster) PlanRebalance(owner *protocol.Owner, chunk *protocol.Chunk) (*protocol.Replica, protocol.VolumeID) {
	type source struct {
		replica *protocol.Replica
		limit   float64
	}
	sources := make([]source, 0, protocol.MaxShardCount)
	for _, replica := range chunk.Replicas {
		volume := c.GetVolume(replica.VolumeId)
		if !volume.IsActive() {
			return nil, 0
		}
		if limit := c.getDestinationLimit(volume); limit > 0 {
			sources = append(sources, source{replica, limit})
		}
	}
	slices.SortFunc(sources, func(left, right source) int { return cmp.Compare(right.limit, left.limit) })
	for _, fullest := range sources {
		if id := c.selectDestination(owner, chunk, fullest.replica.VolumeId, fullest.limit); id != 0 {
			return fullest.replica, id
		}
	}
	return nil, 0
}

func (c Cluster) selectDestination(
	owner *protocol.Owner, chunk *protocol.Chunk, sourceID protocol.VolumeID, limit float64,
) protocol.VolumeID {
	before := placement.GetChunkVolumes(chunk)
	shardBytes := int64(chunk.EstimateShardBytes())
	keptIDs := slices.DeleteFunc(slices.Clone(before.List()), func(id protocol.VolumeID) bool { return id == sourceID })
	selectVolumes := c.CopyPlacement.Select
	if !c.Domains.IsShared(before) && chunk.Stripe == nil {
		selectVolumes = c.CopyPlacement.SelectInNewDomains
	}
	selected := selectVolumes(owner.Bucket, owner.Key, 1, keptIDs, func(id protocol.VolumeID) bool {
		volume, after := c.GetVolume(id), placement.ReplaceVolume(before, sourceID, id)
		return volume.Space.CanStore(shardBytes, limit) && c.getDestinationFullness(volume) < limit &&
			(c.Domains.CompareSpread(before, sourceID, id) >= 0 || !c.Domains.IsShared(after)) &&
			// A chunk that is larger than the gap would move back and forth.
			volume.Space.AddBytes(shardBytes).GetFullness() < limit+minFullnessGap
	})
	if len(selected) == 0 {
		return 0
	}
	return selected[0]
}
