package cluster

import (
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// locationSpreadSeconds spreads the registrations after a raise, because each pauses the volume's votes.
const locationSpreadSeconds = 300

func locateDirectory(directory statefile.Directory) *protocol.DirectoryLocation {
	path, pathInFileSystem := disk.LocateDirectory(directory.FS, directory.Path)
	if path == "" {
		return nil
	}
	return &protocol.DirectoryLocation{Path: path, PathInFileSystem: pathInFileSystem}
}

// locationUpdate makes a volume that registered at cluster version 0 register once more after the raise, so that its
// location is logged before a restart can meet a missing mount.
type locationUpdate struct {
	dueTime time.Time
}

// isDue reports whether the volume with the status current and the logged state logged should register now.
func (u *locationUpdate) isDue(current *Status, logged *protocol.Volume) bool {
	if current.clusterVersion == protocol.ClusterVersion0 || logged.GetEpoch() != current.Epoch ||
		logged.GetLocation() != nil {
		u.dueTime = time.Time{}
		return false
	}
	if u.dueTime.IsZero() {
		u.dueTime = time.Now().Add(time.Duration(current.VolumeID%locationSpreadSeconds) * time.Second)
	}
	return time.Now().After(u.dueTime)
}
