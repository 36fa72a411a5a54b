package cluster

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// StoredState is the content of a volume's state files.
type StoredState struct {
	identity         storedIdentity
	lastRetainedID   protocol.TransactionID
	hasRetentionFile bool
	deletions        deletionProgress
	mark             storedMark
	isMarkIncomplete bool
	rootKeyHash      chunkcipher.RootKeyHash
	isRaised         bool
}

// LoadStoredState is readStoredState that first gives a new directory its identity, and repairs the mirrored files.
// storeName is the subdirectory of the chunk store.
func LoadStoredState(directory statefile.Directory, storeName string) (StoredState, error) {
	if err := ensureIdentity(directory, storeName); err != nil {
		return StoredState{}, err
	}
	err := errors.Join(identityFile.Repair(directory), repairRetention(directory),
		rootKeyFile.Repair(directory))
	if err != nil {
		return StoredState{}, err
	}
	stored, err := readStoredState(directory)
	if err == nil {
		stored.isRaised, err = disk.IsDirectoryRaised(directory.FS, directory.Path)
	}
	return stored, err
}

func readStoredState(directory statefile.Directory) (stored StoredState, err error) {
	if stored.identity, err = identityFile.Read(directory); err != nil {
		return stored, err
	}
	if stored.lastRetainedID, stored.hasRetentionFile, err = readRetention(directory); err != nil {
		return stored, err
	}
	if stored.rootKeyHash, err = readRootKeyHash(directory); err != nil {
		return stored, err
	}
	if stored.mark, stored.isMarkIncomplete, err = readMark(directory); err != nil {
		return stored, err
	}
	stored.deletions, err = readDeletionProgress(directory)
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

// ReadState reads the state files in directory.
func ReadState(directory statefile.Directory) (State, error) {
	stored, err := readStoredState(directory)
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
