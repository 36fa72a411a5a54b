package volume

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

var identityFile = stateFile[identity]{name: "identity", formatVersion: 1, merge: mergeIdentities}

// identity is the content of identityFile.
type identity struct {
	DiskID [16]byte
	// ClusterID and VolumeID are 0 until the first registration, and afterwards change only by a move.
	ClusterID protocol.ClusterID
	VolumeID  protocol.VolumeID
}

// mergeIdentities prefers the copy that has registered. If first predates a move, the old cluster's ID keeps the volume
// out of the new one until the move is repeated.
func mergeIdentities(first, second identity) identity {
	if first.VolumeID == 0 && first.DiskID == second.DiskID {
		return second
	}
	return first
}

// ensureIdentity creates the identity file if directory is new.
func ensureIdentity(fs vfs.FS, directory string) error {
	_, err := identityFile.read(fs, directory)
	if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	// Under a new volume ID, all existing replicas would resolve as dead (R7).
	if _, statErr := fs.Stat(fs.PathJoin(directory, StoreDirectoryName)); !errors.Is(statErr, os.ErrNotExist) {
		return fmt.Errorf("data directory %s %w: %w", directory, errLostIdentity, err)
	}
	var created identity
	_, _ = rand.Read(created.DiskID[:]) // It never fails.
	return identityFile.write(fs, directory, created)
}

// restoreIdentity writes the identity of a registered volume again if it has been deleted while the volume was running.
func (v *volume) restoreIdentity(current identity) {
	fs, directory := v.config.FS, v.config.DataDirectory
	if current.VolumeID == 0 || v.hasUnlinkedFiles() ||
		!disk.IsCopyMissing(fs, fs.PathJoin(directory, identityFile.name)) {
		return
	}
	if err := identityFile.write(fs, directory, current); err != nil && !disk.IsFull(err) {
		v.logger.Warn("deleted identity was not restored", "error", err)
	}
}
