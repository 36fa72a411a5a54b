package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ListAheadVolumes returns the volumes that have seen changes that the metadata lacks (R20).
func (r *Report) ListAheadVolumes() []VolumeReport {
	return slices.DeleteFunc(slices.Clone(r.Volumes), func(volume VolumeReport) bool { return !volume.IsAhead })
}

func describeAheadVolumes(r *Report) string {
	volumes := r.ListAheadVolumes()
	if len(volumes) == 0 {
		return ""
	}
	consequence := fmt.Sprintf("%s frees nothing and takes no writes", volumes[0].Name)
	if len(volumes) >= protocol.RollbackVolumeCount {
		consequence = "the coordinators were rolled back, so nothing is freed and requests are refused"
	}
	return fmt.Sprintf("%s changes that the metadata lacks: %s; restore the metadata or run 'zalstore volume dismiss'",
		english.Plural(len(volumes), "volume has seen", "volumes have seen"), consequence)
}
