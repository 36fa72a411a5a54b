package volume

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

// eraseIfRemoved deletes the closed store if runErr says that a majority has confirmed the removal (R20). The identity
// stays, so the directory never joins as a new volume, and a start after a crash repeats the erasure.
func eraseIfRemoved(config Config, runErr error) error {
	if !errors.Is(runErr, cluster.ErrRemovalConfirmed) {
		return runErr
	}
	fs, directory := config.FS, config.DataDirectory
	storeDirectory := fs.PathJoin(directory, StoreDirectoryName)
	err := chunkstore.RemoveSegments(fs, storeDirectory)
	if err == nil {
		err = errors.Join(fs.RemoveAll(storeDirectory), disk.SyncDirectory(fs, directory))
	}
	if err != nil {
		return fmt.Errorf("%w, but its replicas in %s were not erased: %w", runErr, directory, err)
	}
	return fmt.Errorf("%w, and has erased its replicas in %s", runErr, directory)
}
