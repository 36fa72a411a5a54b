package fsck

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// describeAbsentVolumes follows a search of volumes. It describes each disk that they have recorded as a member of
// their cluster, but that the metadata lacks because it was added after the backup or the snapshot.
func describeAbsentVolumes(volumes []*volumeHandle) (reasons []string) {
	absent, isAccountedFor := map[uint64]*protocol.RecordedVolume{}, map[uint64]bool{}
	for _, volume := range volumes {
		isAccountedFor[volume.diskHash] = true
		if records := volume.recordedVolumes.Load(); records != nil {
			for _, record := range *records {
				if absent[record.DiskHash] = record; record.IsRemoved {
					isAccountedFor[record.DiskHash] = true
				}
			}
		}
	}
	for record := range maps.Values(absent) {
		if !isAccountedFor[record.DiskHash] {
			reasons = append(reasons, fmt.Sprintf(
				"the volume at %q was added after the backup or snapshot, and has not joined this cluster", record.Address))
		}
	}
	slices.Sort(reasons)
	return reasons
}
