package volume

import (
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// rootKeyFile holds the hash of the root key that the volume's replicas need. A cluster without that key refuses the
// volume, so a restore cannot drop the key unnoticed (R25).
var rootKeyFile = stateFile[chunkcipher.RootKeyHash]{
	name: "root-key-hash", formatVersion: 1,
	// The next vote records the hash again, and the other volumes still have it.
	fallback: new(chunkcipher.RootKeyHash),
	// A hash is replaced only through 0.
	merge: func(first, second chunkcipher.RootKeyHash) chunkcipher.RootKeyHash { return max(first, second) },
}

// readRootKeyHash returns 0 if the volume has never voted for ciphertext.
func readRootKeyHash(fs vfs.FS, directory string) (chunkcipher.RootKeyHash, error) {
	hash, err := rootKeyFile.read(fs, directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	return hash, err
}

// getRequiredRootKey returns the recorded hash, unless the operator has declared that key lost.
func (v *volume) getRequiredRootKey() uint64 {
	if hash := v.rootKeyHash.Load(); hash != uint64(v.config.LostRootKey) {
		return hash
	}
	return 0
}

// findUnrecordedRootKey returns the root key of seal if it must be recorded before a vote, or else 0.
func (v *volume) findUnrecordedRootKey(seal chunkcipher.Seal) chunkcipher.RootKeyHash {
	if len(seal) == 0 || v.rootKeyHash.Load() != 0 {
		return 0
	}
	id, _ := seal.GetHeader().ParseKeyID() // The store refuses an invalid seal.
	return id.RootKeyHash
}

// replaceRootKeyHash durably records next, unless the recorded hash is not previous.
func (v *volume) replaceRootKeyHash(ctx context.Context, previous, next chunkcipher.RootKeyHash) error {
	if err := v.formatLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.formatLock.Release(1)
	if v.rootKeyHash.Load() != uint64(previous) {
		return nil
	}
	// Ciphertext can arrive before the heartbeat that reports the raise, and the first release cannot read its footer.
	err := v.raiseDirectory(protocol.ClusterVersion1)
	if err == nil {
		err = rootKeyFile.write(v.config.FS, v.config.DataDirectory, next)
	}
	if err != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "record the hash of the root key: %v", err)
	}
	v.rootKeyHash.Store(uint64(next))
	return nil
}
