package registry

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// IsUnknownDisk reports whether none of volumes has the disk with diskHash. It returns false if volumes lacks
// witnessID, because such metadata is too old to tell.
func IsUnknownDisk(volumes []*protocol.Volume, witnessID protocol.VolumeID, diskHash uint64) bool {
	hasDisk := func(volume *protocol.Volume) bool { return protocol.HashDiskID(volume.DiskId) == diskHash }
	return state.FindByVolumeID(volumes, witnessID) != nil && !slices.ContainsFunc(volumes, hasDisk)
}
