package volume

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/protocol"
)

var identityFile = stateFile[identity]{name: "identity", formatVersion: 1}

// identity is the content of identityFile.
type identity struct {
	DiskID [16]byte
	// ClusterID and VolumeID are 0 until the first registration, and afterwards change only by a move.
	ClusterID protocol.ClusterID
	VolumeID  protocol.VolumeID
}

// loadIdentity reads the identity in directory, or creates one if the directory is new.
func loadIdentity(fs vfs.FS, directory string) (identity, error) {
	stored, err := identityFile.read(fs, directory)
	if !errors.Is(err, os.ErrNotExist) {
		return stored, err
	}
	// Under a new volume ID, all existing replicas would resolve as dead (R7).
	if _, statErr := fs.Stat(fs.PathJoin(directory, StoreDirectoryName)); !errors.Is(statErr, os.ErrNotExist) {
		return identity{}, fmt.Errorf("data directory %s has a chunk store but no identity; restore that file or empty the directory: %w", directory, err)
	}
	_, _ = rand.Read(stored.DiskID[:]) // It never fails.
	return stored, identityFile.write(fs, directory, stored)
}

// State describes the state files of a volume.
type State struct {
	ClusterID string            `json:"cluster_id"`
	VolumeID  protocol.VolumeID `json:"volume_id"`
	DiskID    string            `json:"disk_id"`
	// LastRetainedTransaction is "0.0" if the volume retains nothing.
	LastRetainedTransaction string `json:"last_retained_transaction"`
	// DeletionQueuePositions counts the confirmed entries of each deletion queue.
	DeletionQueuePositions []uint64 `json:"deletion_queue_positions"`
}

// ReadState reads the state files in dataDirectory.
func ReadState(fs vfs.FS, dataDirectory string) (State, error) {
	stored, err := identityFile.read(fs, dataDirectory)
	if err != nil {
		return State{}, err
	}
	lastRetainedID, err := readRetention(fs, dataDirectory)
	if err != nil {
		return State{}, err
	}
	deletions, err := readDeletionProgress(fs, dataDirectory)
	return State{
		ClusterID: protocol.FormatClusterID(stored.ClusterID), VolumeID: stored.VolumeID, DiskID: fmt.Sprintf("%x", stored.DiskID),
		LastRetainedTransaction: protocol.FormatTransactionID(lastRetainedID), DeletionQueuePositions: deletions.QueuePositions[:],
	}, err
}
