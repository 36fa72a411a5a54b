package placement

import "github.com/zalvora/zalstore/internal/protocol"

// A cluster of fewer volumes may use protocol.MinParityFragmentCount.
const minLargeClusterVolumeCount = 8

// GetDomainLimit returns the most fragments that a conversion to layout puts into one failure domain (R29). The stripe
// then survives one of 2 domains, one of 3 to 5 and a further volume, and two of 6 or more.
func (d *Domains) GetDomainLimit(layout protocol.Layout) int {
	switch {
	case d.count >= 6:
		return layout.CountRedundant() / 2
	case d.count >= 3:
		return layout.CountRedundant() - 1
	default:
		return d.GetCopyLimit(layout)
	}
}

// GetCopyLimit returns the number of fragments above which no copy raises a failure domain, so that the stripe still
// survives the loss of that domain.
func (d *Domains) GetCopyLimit(layout protocol.Layout) int {
	if d.count < 2 {
		return layout.CountShards()
	}
	return layout.CountRedundant()
}

// GetSeparationLimit returns the number of fragments above which repair moves some out of a failure domain. It is the
// domain limit, or the lowest that the volumes allow if they have changed since the shape was selected.
func (d *Domains) GetSeparationLimit(layout protocol.Layout) int {
	limit := d.GetDomainLimit(layout)
	for limit < layout.CountShards() && d.capacities[limit] < layout.CountShards() {
		limit++
	}
	return limit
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

// ExceedsLimit reports whether more than limit of the volumes ids are in one failure domain.
func (d *Domains) ExceedsLimit(ids []protocol.VolumeID, limit int) bool {
	for index, id := range ids {
		if d.CountInDomainOf(id, ids[index:]) > limit {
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

// CountWithinLimit returns how many shards of one chunk the volumes ids can hold, with at most limit in each domain.
func (d *Domains) CountWithinLimit(ids []protocol.VolumeID, limit int) (shardCount int) {
	countByDomain := map[protocol.VolumeID]int{}
	for _, id := range ids {
		domainID := d.GetDomainID(id)
		if countByDomain[domainID]++; countByDomain[domainID] <= limit {
			shardCount++
		}
	}
	return shardCount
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
				d.CountWithinLimit(ids, d.GetDomainLimit(layout)) >= layout.CountShards() {
				best = layout
			}
		}
	}
	return best, best.IsStripe()
}
