package placement

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ChunkVolumes holds the volumes of a chunk's replicas, and its layout.
type ChunkVolumes = protocol.PerShard[protocol.VolumeID]

// Domains holds the rules of R21 for one logged state of the volumes. The leader and Apply both use it. It is
// immutable.
type Domains struct {
	// volumes is indexed by volume ID.
	volumes []volumeDomain
	count   int
	// capacities holds, by a limit per domain, the fragments of one stripe that fit on the volumes of count.
	capacities [protocol.MaxShardCount + 1]int
}

type volumeDomain struct {
	// domainID is the lowest volume ID in the domain, or 0 for an unknown volume.
	domainID protocol.VolumeID
	isLost   bool
}

// NewDomains returns the domains of volumes, which are in ascending ID. A volume without a name for its domain forms
// its own.
func NewDomains(volumes []*protocol.Volume) *Domains {
	d := &Domains{}
	if len(volumes) > 0 {
		d.volumes = make([]volumeDomain, volumes[len(volumes)-1].VolumeId+1)
	}
	idsByName, volumeCounts := map[string]protocol.VolumeID{}, map[protocol.VolumeID]int{}
	for _, volume := range volumes {
		name := protocol.NormalizeFailureDomain(volume.FailureDomain)
		if name == "" || idsByName[name] == 0 {
			idsByName[name] = volume.VolumeId
		}
		isLost := volume.State == protocol.VolumeState_VOLUME_LOST
		d.volumes[volume.VolumeId] = volumeDomain{domainID: idsByName[name], isLost: isLost}
		if isLost || volume.State == protocol.VolumeState_VOLUME_ACTIVE {
			volumeCounts[idsByName[name]]++
			for limit := volumeCounts[idsByName[name]]; limit < len(d.capacities); limit++ {
				d.capacities[limit]++
			}
		}
	}
	d.count = len(volumeCounts)
	return d
}

// Count returns the number of domains that have a volume that is neither removed nor draining.
func (d *Domains) Count() int {
	return d.count
}

// GetDomainID returns a value that is equal for exactly the volumes of one domain.
func (d *Domains) GetDomainID(id protocol.VolumeID) protocol.VolumeID {
	if int(id) < len(d.volumes) && d.volumes[id].domainID != 0 {
		return d.volumes[id].domainID
	}
	return id
}

// CountSpanned returns the number of domains that the volumes ids are in.
func (d *Domains) CountSpanned(ids []protocol.VolumeID) int {
	var buffer [protocol.PutShardCount]protocol.VolumeID
	domainIDs := buffer[:0]
	for _, id := range ids {
		if domainID := d.GetDomainID(id); !slices.Contains(domainIDs, domainID) {
			domainIDs = append(domainIDs, domainID)
		}
	}
	return len(domainIDs)
}

// IsShared reports whether two replicas of a chunk are in one domain, or a stripe exceeds GetSeparationLimit.
func (d *Domains) IsShared(ids ChunkVolumes) bool {
	if ids.Layout.IsStripe() {
		return d.ExceedsLimit(ids.List(), d.GetSeparationLimit(ids.Layout))
	}
	return !CanSeparate(ids.Layout, d.CountSpanned(ids.List()))
}

// CanSeparate reports whether domainCount failure domains suffice for no two shards of layout to share one.
func CanSeparate(layout protocol.Layout, domainCount int) bool {
	return domainCount >= layout.CountShards()
}

// CountRequiredForPut returns the number of domains that the volumes of a put must span.
func (d *Domains) CountRequiredForPut() int {
	if CanSeparate(protocol.PutLayout, d.count) {
		return 2
	}
	return 1
}

// AllowsCopy reports whether a chunk may replace its replica on replacedID with one on destinationID. It must not go
// from several domains to one, whether all of its replicas count or only those on volumes that are not lost. A stripe
// must not raise a domain above GetCopyLimit.
func (d *Domains) AllowsCopy(before ChunkVolumes, replacedID, destinationID protocol.VolumeID) bool {
	if d.count < 2 {
		return true
	}
	after := ReplaceVolume(before, replacedID, destinationID)
	if before.Layout.IsStripe() {
		return d.GetDomainID(destinationID) == d.GetDomainID(replacedID) ||
			d.CountInDomainOf(destinationID, after.List()) <= d.GetCopyLimit(before.Layout)
	}
	mergesAll := d.CountSpanned(before.List()) > 1 && d.CountSpanned(after.List()) == 1
	mergesNotLost := d.countSpannedNotLost(before) > 1 && d.countSpannedNotLost(after) == 1
	return !mergesAll && !mergesNotLost
}

func (d *Domains) countSpannedNotLost(ids ChunkVolumes) int {
	return d.CountSpanned(slices.DeleteFunc(ids.List(), func(id protocol.VolumeID) bool {
		return int(id) < len(d.volumes) && d.volumes[id].isLost
	}))
}

// ReplaceVolume returns ids with destinationID instead of replacedID, which must be among them.
func ReplaceVolume(ids ChunkVolumes, replacedID, destinationID protocol.VolumeID) ChunkVolumes {
	ids.List()[slices.Index(ids.List(), replacedID)] = destinationID
	return ids
}

// GetChunkVolumes returns the volumes of the replicas of chunk.
func GetChunkVolumes(chunk *protocol.Chunk) ChunkVolumes {
	ids := ChunkVolumes{Layout: chunk.GetLayout()}
	for index, replica := range chunk.Replicas {
		ids.List()[index] = replica.VolumeId
	}
	return ids
}
