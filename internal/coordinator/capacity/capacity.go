// Package capacity computes what fits into the volumes, and which of them should move replicas to others (R26).
package capacity

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Cluster combines what the volumes report with what the metadata names on them.
type Cluster struct {
	*liveness.Snapshot
	// GetReplicaCount returns the number of replicas that the metadata names on a volume.
	GetReplicaCount func(protocol.VolumeID) uint64
	// Stripes describes the chunks whose fragments are among those replicas.
	Stripes *protocol.StripeCounts
}

func (c Cluster) getDomainID(volume *liveness.Volume) protocol.VolumeID {
	return c.Domains.GetDomainID(volume.VolumeId)
}

// ComputeUsableBytes returns the size of the objects that fit, with their replicas in as many domains as there are.
func (c Cluster) ComputeUsableBytes() int64 {
	var totalBytes int64
	bytesByDomain := map[protocol.VolumeID]int64{}
	for _, volume := range c.Volumes {
		if volume.IsActive() {
			freeBytes := volume.Space.GetBytesBelow(protocol.PutFullnessLimit)
			bytesByDomain[c.getDomainID(volume)] += freeBytes
			totalBytes += freeBytes
		}
	}
	domainBytes := slices.Sorted(maps.Values(bytesByDomain))
	slices.Reverse(domainBytes)
	return computeUsableBytes(protocol.PutLayout, domainBytes, totalBytes)
}

// computeUsableBytes requires domainBytes in descending order, with the sum totalBytes. A chunk spans spannedCount
// domains, so at least spannedCount - n of its shards lie outside the n largest.
func computeUsableBytes(layout protocol.Layout, domainBytes []int64, totalBytes int64) int64 {
	shardBytes, spannedCount := totalBytes/int64(layout.CountShards()), min(layout.CountShards(), len(domainBytes))
	for excludedCount := 1; excludedCount < spannedCount; excludedCount++ {
		totalBytes -= domainBytes[excludedCount-1]
		shardBytes = min(shardBytes, totalBytes/int64(spannedCount-excludedCount))
	}
	return shardBytes * int64(layout.CountRequired())
}

// ComputeHeadroom returns the domain whose repair would leave the least space for copies, and that space, which is
// negative if the repair could not finish. domainName is empty if the loss of any domain leaves fewer than 3 volumes.
func (c Cluster) ComputeHeadroom() (domainName string, headroomBytes int64) {
	type domain struct {
		name        string
		activeCount int
		// lossBytes is what its loss costs: its space for copies, and the space that its replicas need elsewhere.
		lossBytes int64
	}
	var activeCount int
	var spareBytes int64
	domains, meanReplicaBytes := map[protocol.VolumeID]domain{}, c.computeMeanReplicaBytes()
	for _, volume := range c.Volumes {
		namedBytes := c.estimateNamedBytes(volume, meanReplicaBytes)
		if !volume.IsActive() {
			spareBytes -= namedBytes
			continue
		}
		freeBytes, previous := volume.Space.GetBytesBelow(protocol.CopyFullnessLimit), domains[c.getDomainID(volume)]
		domains[c.getDomainID(volume)] = domain{
			name:        cmp.Or(protocol.NormalizeFailureDomain(volume.FailureDomain), volume.Name),
			activeCount: previous.activeCount + 1, lossBytes: previous.lossBytes + freeBytes + namedBytes,
		}
		activeCount, spareBytes = activeCount+1, spareBytes+freeBytes
	}
	for _, id := range slices.Sorted(maps.Keys(domains)) {
		if lost := domains[id]; activeCount-lost.activeCount >= protocol.PutLayout.CountShards() &&
			(domainName == "" || spareBytes-lost.lossBytes < headroomBytes) {
			domainName, headroomBytes = lost.name, spareBytes-lost.lossBytes
		}
	}
	return domainName, headroomBytes
}

// CheckDrain returns an error if the replicas of the volume id do not fit on the others, beside those that already
// have to move. With exactly 3 domains they must fit in their own, unless it is being drained completely.
func (c Cluster) CheckDrain(id protocol.VolumeID) error {
	remains := func(volume *liveness.Volume) bool { return volume.IsActive() && volume.VolumeId != id }
	isInDomain := func(volume *liveness.Volume) bool { return c.getDomainID(volume) == c.Domains.GetDomainID(id) }
	staysInDomain := c.CountDomains(remains) == protocol.PutLayout.CountShards() &&
		slices.ContainsFunc(c.Volumes, func(volume *liveness.Volume) bool { return remains(volume) && isInDomain(volume) })
	var requiredBytes, freeBytes int64
	meanReplicaBytes := c.computeMeanReplicaBytes()
	for _, volume := range c.Volumes {
		switch {
		case staysInDomain && !isInDomain(volume):
		case remains(volume):
			freeBytes += volume.Space.GetBytesBelow(protocol.CopyFullnessLimit)
		default:
			requiredBytes += c.estimateNamedBytes(volume, meanReplicaBytes)
		}
	}
	if requiredBytes <= freeBytes {
		return nil
	}
	destinations := "the other volumes"
	if staysInDomain {
		destinations += " of its failure domain"
	}
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
		"the drain of volume %d does not fit: %s would have to move, and %s have %s below %.0f%% fullness; "+
			"add volumes, or use --force", id, humanize.IBytes(uint64(requiredBytes)), destinations,
		humanize.IBytes(uint64(freeBytes)), 100*protocol.CopyFullnessLimit)
}

// CanCompleteRepair reports whether the volumes that are writable now can take the replicas of all lost and draining
// ones, except those in maintenance. They must span 2 failure domains if the cluster does (R21).
func (c Cluster) CanCompleteRepair() bool {
	var writableCount int
	var spareBytes int64
	meanReplicaBytes := c.computeMeanReplicaBytes()
	for _, volume := range c.Volumes {
		if volume.IsWritable {
			writableCount++
			spareBytes += volume.Space.GetBytesBelow(protocol.CopyFullnessLimit)
		} else if !volume.IsActive() && !volume.IsInMaintenance() {
			spareBytes -= c.estimateNamedBytes(volume, meanReplicaBytes)
		}
	}
	domainCount := c.CountDomains(func(volume *liveness.Volume) bool { return volume.IsWritable })
	return spareBytes >= 0 && writableCount >= protocol.PutLayout.CountShards() &&
		domainCount >= min(c.Domains.Count(), 2)
}

// PredictCopiesWithoutDestination estimates how many replicas of lost and draining volumes do not fit on the others. It
// is known before the copies stall. It is 0 while an active volume has not reported its space.
func (c Cluster) PredictCopiesWithoutDestination() uint64 {
	var pendingCount, freeBytes float64
	for _, volume := range c.Volumes {
		switch {
		case !volume.IsActive():
			pendingCount += float64(c.GetReplicaCount(volume.VolumeId))
		case volume.Usage == liveness.Usage{}:
			return 0
		default:
			freeBytes += float64(volume.Space.GetBytesBelow(protocol.CopyFullnessLimit))
		}
	}
	return uint64(max(pendingCount-freeBytes/max(c.computeMeanReplicaBytes(), 1), 0))
}

func (c Cluster) computeMeanReplicaBytes() float64 {
	var storedBytes, replicaCount float64
	for _, volume := range c.Volumes {
		storedBytes += float64(volume.Space.StoredBytes)
		replicaCount += float64(volume.StoredReplicaCount)
	}
	return storedBytes / max(replicaCount, 1)
}

// estimateNamedBytes returns the space of the replicas that the metadata names on volume. Unlike the volume's report,
// it falls when a replica is moved or deleted, and not a deletion grace later. defaultReplicaBytes applies if the
// volume has reported no replica.
func (c Cluster) estimateNamedBytes(volume *liveness.Volume, defaultReplicaBytes float64) int64 {
	replicaBytes := defaultReplicaBytes
	if volume.StoredReplicaCount > 0 {
		replicaBytes = float64(volume.Space.StoredBytes) / float64(volume.StoredReplicaCount)
	}
	return int64(replicaBytes * float64(c.GetReplicaCount(volume.VolumeId)))
}
