package health

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// IsReplaced reports whether an empty disk among volumes has taken the address of status. A volume that is lost only
// because it is silent may return.
func IsReplaced(status *protocol.VolumeStatus, volumes []*protocol.VolumeStatus) bool {
	return !status.IsLive && slices.ContainsFunc(volumes, func(other *protocol.VolumeStatus) bool {
		return status.Volume.IsReplacedBy(other.Volume, other.IsLive)
	})
}

// CheckRemoval returns nil if the volume holds no replica that a key or 'zalstore retained recover' may need. volumes
// are all of the cluster's.
func (v VolumeReport) CheckRemoval(volumes []VolumeReport) error {
	awaitsRelease := func(volume VolumeReport) bool {
		return volume.IsLive && (volume.IsRetaining || volume.IsAhead || volume.IsDismissed)
	}
	switch {
	case !v.IsRetired():
		return fmt.Errorf("volume %s is %s and holds %d replicas; run 'zalstore volume drain %d' first",
			v.Name, v.State, v.ReplicaCount, v.ID)
	case awaitsRelease(v) || !v.IsLive && slices.ContainsFunc(volumes, awaitsRelease):
		return fmt.Errorf("volume %s (ID %d) may hold the only replicas of writes that the metadata lacks; "+
			"remove it after 'zalstore retained release'", v.Name, v.ID)
	default:
		return nil
	}
}

// writeRetiredVolumes names them by ID, because a replaced disk shares its name and address with its successor.
func (r *Report) writeRetiredVolumes(table io.Writer) {
	var ids []string
	for _, volume := range r.Volumes {
		if volume.CheckRemoval(r.Volumes) == nil {
			ids = append(ids, fmt.Sprint(volume.ID))
		}
	}
	if len(ids) > 0 {
		fmt.Fprintf(table, "Retired\tno replica is left on volume ID %s; unless it returns, run 'zalstore volume "+
			"remove ID'\n",
			strings.Join(ids, ", "))
	}
}
