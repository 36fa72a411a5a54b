package volume

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// storedState is the content of a volume's state files.
type storedState struct {
	identity         storedIdentity
	lastRetainedID   protocol.TransactionID
	hasRetentionFile bool
	deletions        deletionProgress
	mark             storedMark
	hasNoMarkFile    bool
	rootKeyHash      chunkcipher.RootKeyHash
	isRaised         bool
}

// loadStoredState is readStoredState that first gives a new directory its identity, and repairs the mirrored files.
func loadStoredState(fs vfs.FS, directory string) (storedState, error) {
	if err := ensureIdentity(fs, directory); err != nil {
		return storedState{}, err
	}
	err := errors.Join(identityFile.repair(fs, directory), repairRetention(fs, directory),
		rootKeyFile.repair(fs, directory))
	if err != nil {
		return storedState{}, err
	}
	stored, err := readStoredState(fs, directory)
	if err == nil {
		stored.isRaised, err = disk.IsDirectoryRaised(fs, directory)
	}
	return stored, err
}

func readStoredState(fs vfs.FS, directory string) (stored storedState, err error) {
	if stored.identity, err = identityFile.read(fs, directory); err != nil {
		return stored, err
	}
	if stored.lastRetainedID, stored.hasRetentionFile, err = readRetention(fs, directory); err != nil {
		return stored, err
	}
	if stored.rootKeyHash, err = readRootKeyHash(fs, directory); err != nil {
		return stored, err
	}
	if stored.mark, stored.hasNoMarkFile, err = readMark(fs, directory); err != nil {
		return stored, err
	}
	stored.deletions, err = readDeletionProgress(fs, directory)
	return stored, err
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
	// MarkIndex is 0 if the volume has no mark of its cluster.
	MarkTermID string `json:"mark_term_id"`
	MarkIndex  uint64 `json:"mark_index"`
	// RootKeyHash is all zeros if the volume has never voted for ciphertext.
	RootKeyHash string `json:"root_key_hash"`
}

// ReadState reads the state files in dataDirectory.
func ReadState(fs vfs.FS, dataDirectory string) (State, error) {
	stored, err := readStoredState(fs, dataDirectory)
	if err != nil {
		return State{}, err
	}
	mark := newKnownHistory(stored, stored.identity.ClusterID).mark
	return State{
		ClusterID:               protocol.FormatClusterID(stored.identity.ClusterID),
		VolumeID:                stored.identity.VolumeID,
		DiskID:                  fmt.Sprintf("%x", stored.identity.DiskID),
		LastRetainedTransaction: protocol.FormatTransactionID(stored.lastRetainedID),
		DeletionQueuePositions:  stored.deletions.QueuePositions[:],
		MarkTermID:              fmt.Sprintf("%016x", mark.GetTermId()),
		MarkIndex:               mark.GetIndex(),
		RootKeyHash:             stored.rootKeyHash.String(),
	}, nil
}
