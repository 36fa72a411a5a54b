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

var identityFile = stateFile[storedIdentity]{
	name: "identity", formatVersion: 1, optionalBytes: 1, merge: mergeIdentities,
}

// storedIdentity is the content of identityFile.
type storedIdentity struct {
	identity
	// HasRetained means that retentionFile has existed, so that a deleted retention differs from none. A volume that
	// loses this file too retains all of its replicas.
	HasRetained bool
}

// identity names a disk, and its volume in a cluster.
type identity struct {
	DiskID [16]byte
	// ClusterID and VolumeID are 0 until the first registration, and afterwards change only by a move.
	ClusterID protocol.ClusterID
	VolumeID  protocol.VolumeID
}

// mergeIdentities prefers the copy that has registered. If first predates a move, the old cluster's ID keeps the volume
// out of the new one until the move is repeated.
func mergeIdentities(first, second storedIdentity) storedIdentity {
	if first.VolumeID == 0 && first.DiskID == second.DiskID {
		first.identity = second.identity
	}
	first.HasRetained = first.HasRetained || second.HasRetained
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
	var created storedIdentity
	_, _ = rand.Read(created.DiskID[:]) // It never fails.
	return identityFile.write(fs, directory, created)
}

// restoreIdentity writes the identity of a registered volume again if it has been deleted while the volume was running,
// or if a retention has begun. hasRetained is the storedIdentity.HasRetained that it has last written.
func (v *volume) restoreIdentity(current identity, hasRetained *bool) {
	fs, directory := v.config.FS, v.config.DataDirectory
	stored := v.newStoredIdentity(current)
	if current.VolumeID == 0 || v.hasUnlinkedFiles() ||
		stored.HasRetained == *hasRetained && !disk.IsCopyMissing(fs, fs.PathJoin(directory, identityFile.name)) {
		return
	}
	if err := identityFile.write(fs, directory, stored); err == nil {
		*hasRetained = stored.HasRetained
	} else if !disk.IsFull(err) {
		v.logger.Warn("identity was not rewritten", "error", err)
	}
}

func (v *volume) newStoredIdentity(current identity) storedIdentity {
	return storedIdentity{identity: current, HasRetained: v.hasRetentionFile.Load()}
}
