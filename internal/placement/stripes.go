package placement

import "github.com/zalvora/zalstore/internal/protocol"

// DomainTier groups the numbers of failure domains that have the same domain limits.
type DomainTier uint32

const (
	tierOneDomain DomainTier = iota
	tierTwoDomains
	tierFewDomains
	tierManyDomains
)

const (
	minFewDomainCount  = 3
	minManyDomainCount = 6
	// A cluster of fewer volumes may use protocol.MinParityFragmentCount.
	minLargeClusterVolumeCount = 8
)

// GetTier returns the tier of the number of domains.
func (d *Domains) GetTier() DomainTier {
	switch {
	case d.count >= minManyDomainCount:
		return tierManyDomains
	case d.count >= minFewDomainCount:
		return tierFewDomains
	case d.count == 2:
		return tierTwoDomains
	default:
		return tierOneDomain
	}
}

// GetDomainLimit returns the most fragments of a stripe with layout that one failure domain may hold (R29). Within it,
// the stripe survives one of 2 domains, one of 3 to 5 and a further volume, and two of 6 or more.
func (d *Domains) GetDomainLimit(layout protocol.Layout) int {
	switch d.GetTier() {
	case tierManyDomains:
		return layout.CountRedundant() / 2
	case tierFewDomains:
		return layout.CountRedundant() - 1
	case tierTwoDomains:
		return layout.CountRedundant()
	default:
		return layout.CountShards()
	}
}

// GetCopyLimit returns the number of fragments above which no copy raises a failure domain, so that the stripe still
// survives the loss of that domain.
func (d *Domains) GetCopyLimit(layout protocol.Layout) int {
	if d.GetTier() == tierOneDomain {
		return layout.CountShards()
	}
	return layout.CountRedundant()
}

// CountInDomainOf returns how many of the volumes ids are in the failure domain of the volume memberID.
func (d *Domains) CountInDomainOf(memberID protocol.VolumeID, ids []protocol.VolumeID) (count int) {
	domainID := d.GetDomainID(memberID)
	for _, id := range ids {
		if d.GetDomainID(id) == domainID {
			count++
		}
	}
	return count
}

// exceedsDomainLimit takes the volumes of a stripe.
func (d *Domains) exceedsDomainLimit(ids *ChunkVolumes) bool {
	limit := d.GetDomainLimit(ids.Layout)
	for index, id := range ids.List() {
		if d.CountInDomainOf(id, ids.List()[index:]) > limit {
			return true
		}
	}
	return false
}

// CompareSpread returns a positive number if a chunk is spread better over the failure domains after it has replaced
// its shard on replacedID with one on destinationID, a negative number if worse, and otherwise 0.
func (d *Domains) CompareSpread(before ChunkVolumes, replacedID, destinationID protocol.VolumeID) int {
	after := ReplaceVolume(before, replacedID, destinationID)
	if before.Layout.IsStripe() {
		return d.CountInDomainOf(replacedID, before.List()) - d.CountInDomainOf(destinationID, after.List())
	}
	return d.CountSpanned(after.List()) - d.CountSpanned(before.List())
}

// CanHold reports whether the volumes ids can hold a chunk with layout, with at most limit shards in each domain.
func (d *Domains) CanHold(ids []protocol.VolumeID, layout protocol.Layout, limit int) bool {
	countByDomain, shardCount := map[protocol.VolumeID]int{}, 0
	for _, id := range ids {
		domainID := d.GetDomainID(id)
		if countByDomain[domainID]++; countByDomain[domainID] <= limit {
			shardCount++
		}
	}
	return shardCount >= layout.CountShards()
}

// SelectShape returns the stripe with the lowest overhead that the volumes ids can hold within the domain limit and
// with one volume to spare. Of two with equal overhead, it returns the narrower one, which costs fewer reads.
func (d *Domains) SelectShape(ids []protocol.VolumeID) (best protocol.Layout, isFound bool) {
	minParityCount := protocol.MinParityFragmentCount
	if len(ids) >= minLargeClusterVolumeCount {
		minParityCount++
	}
	for parityCount := minParityCount; parityCount <= protocol.MaxParityFragmentCount; parityCount++ {
		for dataCount := protocol.MinDataFragmentCount; dataCount <= protocol.MaxDataFragmentCount; dataCount++ {
			layout := protocol.NewStripeLayout(dataCount, parityCount)
			if layout.ComputeStorageFactor() < best.ComputeStorageFactor() && layout.CountShards() < len(ids) &&
				d.CanHold(ids, layout, d.GetDomainLimit(layout)) {
				best = layout
			}
		}
	}
	return best, best.IsStripe()
}
