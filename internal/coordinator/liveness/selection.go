package liveness

import (
	"slices"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Tier orders the writable volumes for one write, best first. Rendezvous hashing decides only within a tier.
type Tier int

// A volume up to TierSaturated is selected to gain a failure domain. A later one cannot take the write, as far as is
// known, and is selected only if the write would otherwise be refused.
const (
	TierPreferred Tier = iota
	// TierSlow is a volume that is slow for the cluster or for the caller, or was down recently.
	TierSlow
	// TierSaturated is a volume with too many bytes in flight.
	TierSaturated
	// TierFailedDomain is a volume in a domain that the caller does not seem to reach, or one that is reconnecting.
	TierFailedDomain
	// TierFailed is a volume that refused the caller or did not answer it.
	TierFailed
	// TierExcluded is never selected.
	TierExcluded
)

// selection is a choice of volumes in progress.
type selection struct {
	volumes *Snapshot
	owner   *protocol.Owner
	getTier func(protocol.VolumeID) Tier
	ids     []protocol.VolumeID
}

// selectionTarget describes the chunk for which volumes are selected.
type selectionTarget struct {
	table  *placement.Table
	owner  *protocol.Owner
	layout protocol.Layout
}

// SelectForPut returns a volume per shard of write, or fewer if too few accept it. getTier may be nil.
func (s *Snapshot) SelectForPut(write *protocol.ChunkWrite, getTier func(protocol.VolumeID) Tier) []protocol.VolumeID {
	target := selectionTarget{s.PutPlacement, write.Owner, write.GetLayout()}
	return s.selectWritable(target, nil, TierFailed, func(id protocol.VolumeID) Tier {
		volume, tier := s.GetVolume(id), TierPreferred
		if !volume.AcceptsPut(write.Size) {
			return TierExcluded
		}
		if volume.IsReconnecting && s.avoidsReconnecting {
			tier = TierFailedDomain
		}
		if getTier != nil {
			tier = max(tier, getTier(id))
		}
		return tier
	})
}

// SelectForCopy returns the volumes that complete kept to the shards of layout. getTier must exclude those without
// space.
func (s *Snapshot) SelectForCopy(
	owner *protocol.Owner, layout protocol.Layout, kept []protocol.VolumeID, getTier func(protocol.VolumeID) Tier,
) []protocol.VolumeID {
	return s.selectWritable(selectionTarget{s.CopyPlacement, owner, layout}, kept, TierSaturated, getTier)
}

// selectWritable is selectByTier, but leaves a chunk one replica outside maintenance if a volume up to maxTier allows.
func (s *Snapshot) selectWritable(
	target selectionTarget, existing []protocol.VolumeID, maxTier Tier, getTier func(protocol.VolumeID) Tier,
) []protocol.VolumeID {
	ids := s.selectByTier(target, existing, getTier)
	outsideCount := s.CountServingOutsideMaintenance(ids) + s.CountServingOutsideMaintenance(existing)
	if len(ids) == 0 || target.layout.ComputeMargin(outsideCount).IsReadable() {
		return ids
	}
	lastIndex := len(ids) - 1
	kept := slices.Concat(existing, ids[:lastIndex])
	copy(ids[lastIndex:], s.selectByTier(target, kept, func(id protocol.VolumeID) Tier {
		if tier := getTier(id); tier <= maxTier && !s.GetVolume(id).IsInMaintenance() {
			return tier
		}
		return TierExcluded
	}))
	return ids
}

// selectByTier returns the writable volumes that complete existing to the shards of target, or fewer if there are
// too few. It gains as many failure domains as it can (R21). A volume's health can worsen the result of getTier.
func (s *Snapshot) selectByTier(
	target selectionTarget, existing []protocol.VolumeID, getTier func(protocol.VolumeID) Tier,
) []protocol.VolumeID {
	table, owner, shardCount := target.table, target.owner, target.layout.CountShards()
	choice := selection{volumes: s, owner: owner, getTier: getTier, ids: slices.Clip(existing)}
	for tier := TierPreferred; tier < TierExcluded && len(choice.ids) < shardCount; tier++ {
		count := shardCount - len(choice.ids)
		if tier > TierSaturated {
			count = min(count, s.Domains.CountRequiredForPut()-s.Domains.CountSpanned(choice.ids))
		}
		choice.add(table.SelectInNewDomains(owner.Bucket, owner.Key, count, choice.ids, choice.matchTier(tier)))
	}
	for tier := TierPreferred; tier < TierExcluded && len(choice.ids) < shardCount; tier++ {
		count := shardCount - len(choice.ids)
		choice.add(table.Select(owner.Bucket, owner.Key, count, choice.ids, choice.matchTier(tier)))
	}
	return choice.ids[len(existing):]
}

func (s *selection) add(ids []protocol.VolumeID) {
	if len(s.ids) == 0 {
		s.ids = ids // The usual put allocates once.
	} else {
		s.ids = append(s.ids, ids...)
	}
}

func (s *selection) matchTier(expected Tier) func(protocol.VolumeID) bool {
	return func(id protocol.VolumeID) bool {
		volume, tier := s.volumes.GetVolume(id), TierPreferred
		if !volume.IsPreferred {
			tier = TierSlow
		}
		if s.getTier != nil {
			tier = max(tier, s.getTier(id))
		}
		return volume.IsWritable && tier == expected
	}
}

// CountDomains returns the number of failure domains that have a volume that isCounted accepts.
func (s *Snapshot) CountDomains(isCounted func(*Volume) bool) int {
	domainIDs := map[protocol.VolumeID]bool{}
	for _, volume := range s.Volumes {
		if isCounted(volume) {
			domainIDs[s.Domains.GetDomainID(volume.VolumeId)] = true
		}
	}
	return len(domainIDs)
}

// CheckPuts returns an error with Code_TOO_FEW_VOLUMES unless the volumes that isUsable accepts can take a put.
// adjective describes them in the message.
func (s *Snapshot) CheckPuts(adjective string, isUsable func(*Volume) bool) error {
	count := 0
	for _, volume := range s.Volumes {
		if isUsable(volume) {
			count++
		}
	}
	if shardCount := protocol.PutLayout.CountShards(); count < shardCount {
		return protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
			"%d volumes are %s, but a write needs %d", count, adjective, shardCount)
	}
	if domainCount, required := s.CountDomains(isUsable), s.Domains.CountRequiredForPut(); domainCount < required {
		return protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
			"the volumes that are %s are in %d of %d failure domains, but a write needs %d",
			adjective, domainCount, s.Domains.Count(), required)
	}
	return nil
}
