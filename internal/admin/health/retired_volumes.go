package health

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// IsReplaced reports whether an empty disk among volumes has taken the address of status. A volume that is lost only
// because it is silent may return.
func IsReplaced(status *protocol.VolumeStatus, volumes []*protocol.VolumeStatus) bool {
	return !status.IsLive && slices.ContainsFunc(volumes, func(other *protocol.VolumeStatus) bool {
		return placement.IsReplacedBy(status.Volume, other.Volume, other.IsLive)
	})
}

// CheckRemoval returns nil if the volume with status holds no replica that a key or 'zalstore retained recover' may
// need. volumes are all of the cluster's.
func CheckRemoval(status *protocol.VolumeStatus, volumes []*protocol.VolumeStatus) error {
	if v := NewVolumeReport(status); !v.IsRetired() {
		return fmt.Errorf("volume %s is %s and holds %d replicas; run 'zalstore volume drain %d' first",
			v.Name, v.State, v.ReplicaCount, v.ID)
	}
	return status.CheckRetentionEnded(volumes)
}

// writeRetiredVolumes names them by ID, because a replaced disk shares its name and address with its successor.
func (r *Report) writeRetiredVolumes(table io.Writer) {
	var ids []string
	for _, volume := range r.Volumes {
		if volume.isRemovable {
			ids = append(ids, fmt.Sprint(volume.ID))
		}
	}
	if len(ids) > 0 {
		fmt.Fprintf(table, "Retired\tno replica is left on volume ID %s; unless it returns, run 'zalstore volume "+
			"remove ID'\n",
			strings.Join(ids, ", "))
	}
}
