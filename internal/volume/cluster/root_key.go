package cluster

import (
	"context"
	"errors"
	"os"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// rootKeyFile holds the hash of the root key that the volume's replicas need. A cluster without that key refuses the
// volume, so a restore cannot drop the key unnoticed (R25).
var rootKeyFile = statefile.File[chunkcipher.RootKeyHash]{
	Name: "root-key-hash", FormatVersion: 1,
	// The next vote records the hash again, and the other volumes still have it.
	Fallback: new(chunkcipher.RootKeyHash),
	// A hash is replaced only through 0.
	Merge: func(first, second chunkcipher.RootKeyHash) chunkcipher.RootKeyHash { return max(first, second) },
}

// readRootKeyHash returns 0 if the volume has never voted for ciphertext.
func readRootKeyHash(directory statefile.Directory) (chunkcipher.RootKeyHash, error) {
	hash, err := rootKeyFile.Read(directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	return hash, err
}

// getRequiredRootKey returns the recorded hash, unless the operator has declared that key lost.
func (m *Member) getRequiredRootKey() uint64 {
	if hash := m.format.rootKeyHash.Load(); hash != uint64(m.config.LostRootKey) {
		return hash
	}
	return 0
}

// FindUnrecordedRootKey returns the root key of seal if RecordRootKey must precede a vote, or else 0.
func (m *Member) FindUnrecordedRootKey(seal chunkcipher.Seal) (chunkcipher.RootKeyHash, error) {
	if len(seal) == 0 || m.format.rootKeyHash.Load() != 0 {
		return 0, nil
	}
	id, _ := seal.GetHeader().ParseKeyID() // The store refuses an invalid seal.
	hash := id.RootKeyHash
	// With a foreign hash, the volume's own cluster would refuse it at its next start.
	if expected := m.marks.getHistory().rootKeyHash; hash != 0 && expected != 0 && uint64(hash) != expected {
		return 0, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "seal has root key %016x, expected %016x",
			uint64(hash), expected)
	}
	return hash, nil
}

// RecordRootKey durably records hash, unless the volume has recorded a root key before.
func (m *Member) RecordRootKey(ctx context.Context, hash chunkcipher.RootKeyHash) error {
	return m.format.replaceRootKeyHash(ctx, 0, hash)
}

// replaceRootKeyHash durably records next, unless the recorded hash is not previous.
func (f *directoryFormat) replaceRootKeyHash(ctx context.Context, previous, next chunkcipher.RootKeyHash) error {
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.lock.Release(1)
	if f.rootKeyHash.Load() != uint64(previous) {
		return nil
	}
	// Ciphertext can arrive before the heartbeat that reports the raise, and the first release cannot read its footer.
	err := f.raiseDirectory(protocol.ClusterVersion1)
	if err == nil {
		err = rootKeyFile.Write(f.directory, next)
	}
	if err != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "record the hash of the root key: %v", err)
	}
	f.rootKeyHash.Store(uint64(next))
	return nil
}
