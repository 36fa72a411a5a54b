package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// ErrLostIdentity means that a data directory can be used only after StoreRecoveredIdentity.
var ErrLostIdentity = errors.New("has a chunk store but no identity")

var identityFile = statefile.File[storedIdentity]{
	Name: "identity", FormatVersion: 1, OptionalBytes: 1, Merge: mergeIdentities,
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
func ensureIdentity(directory statefile.Directory, storeName string) error {
	_, err := identityFile.Read(directory)
	if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	// Under a new volume ID, all existing replicas would resolve as dead (R7).
	if _, statErr := directory.FS.Stat(directory.GetPath(storeName)); !errors.Is(statErr, os.ErrNotExist) {
		return fmt.Errorf("data directory %s %w: %w", directory.Path, ErrLostIdentity, err)
	}
	var created storedIdentity
	_, _ = rand.Read(created.DiskID[:]) // It never fails.
	return identityFile.Write(directory, created)
}

// StoreRecoveredIdentity gives directory the identity in the leader's response. It omits the volume ID, so the first
// registration is a move, which begins the retention and the audit.
func StoreRecoveredIdentity(directory statefile.Directory, response *protocol.RegisterResponse) error {
	recovered := identity{ClusterID: response.ClusterId}
	copy(recovered.DiskID[:], response.Volume.DiskId)
	return identityFile.Write(directory, storedIdentity{identity: recovered})
}

// restoreIdentity writes the identity of a registered volume again if it has been deleted while the volume was running,
// or if a retention has begun. hasRetained is the storedIdentity.HasRetained that it has last written.
func (m *Member) restoreIdentity(current identity, hasRetained *bool) {
	stored := m.newStoredIdentity(current)
	if current.VolumeID == 0 || m.disk.HasUnlinkedFiles() ||
		stored.HasRetained == *hasRetained && !identityFile.IsCopyMissing(m.config.Directory) {
		return
	}
	if err := identityFile.Write(m.config.Directory, stored); err == nil {
		*hasRetained = stored.HasRetained
	} else if !disk.IsFull(err) {
		m.config.Logger.Warn("identity was not rewritten", "error", err)
	}
}

func (m *Member) newStoredIdentity(current identity) storedIdentity {
	return storedIdentity{identity: current, HasRetained: m.retention.hasFile.Load()}
}

// withMove returns the identity under which the volume asks to join clusterID. It is never stored, so the disk stays
// in its cluster until the other one has accepted it.
func (i identity) withMove(clusterID protocol.ClusterID) identity {
	if clusterID == 0 || i.ClusterID == 0 || i.ClusterID == clusterID {
		return i
	}
	return identity{DiskID: i.DiskID, ClusterID: clusterID}
}

func (i identity) isMoving() bool {
	return i.ClusterID != 0 && i.VolumeID == 0
}
