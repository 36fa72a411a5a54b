package recovery

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/consensus/restore"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// origin is a copy of the old cluster's metadata in the staging directory.
type origin struct {
	store   *metadata.Store
	cluster *consensuspb.Cluster
	// backupTime is zero for the copy of a coordinator.
	backupTime time.Time
	// address is that of the copied coordinator, or empty for a backup.
	address string
	// hasWholeLog means that the store has applied every entry that the copied coordinator had stored.
	hasWholeLog bool
	// appliedTailCount and omittedTailCount count the entries above that coordinator's stored commit index.
	appliedTailCount, omittedTailCount uint64
	// unprovenTailCount counts those of the applied ones that a later leader may have discarded.
	unprovenTailCount uint64
	// lacksMark means that a volume has seen an entry that the copy lacks. isRolledBack means that the copy has continued
	// without such an entry, so its terms belong to another history.
	lacksMark, isRolledBack bool
}

// openOrigin opens the store in stagingDirectory and has fill complete it.
func openOrigin(fs vfs.FS, stagingDirectory string, fill func(*origin) error) (*origin, error) {
	store, err := metadata.Open(metadata.Options{
		FS: fs, Directory: fs.PathJoin(stagingDirectory, coordinator.MetadataDirectoryName), DisablesCompactions: true,
	})
	if err != nil {
		return nil, err
	}
	opened := &origin{store: store}
	if err := fill(opened); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return opened, nil
}

// RecoverCoordinator creates a cluster from the metadata and the log of the stopped coordinator in oldDirectory.
func RecoverCoordinator(ctx context.Context, config Config, oldDirectory string) (*Plan, error) {
	fs := config.FS
	if err := disk.CheckRole(fs, oldDirectory, string(manifest.RoleCoordinator)); err != nil {
		return nil, err
	}
	if filepath.Clean(oldDirectory) == filepath.Clean(config.DataDirectory) {
		return nil, fmt.Errorf("the new data directory must differ from %s, which is kept; rename the old one first",
			oldDirectory)
	}
	lock, err := disk.LockDataDirectory(fs, oldDirectory, string(manifest.RoleCoordinator))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	return createCluster(ctx, config, func(stagingDirectory string) (*origin, error) {
		config.OnProgress("copying " + oldDirectory)
		// Neither Pebble nor the log changes the content of a file that it found, but a lock applies to all links.
		skipLock := vfs.CloneSkip(func(path string) bool { return fs.PathBase(path) == "LOCK" })
		for _, name := range []string{coordinator.MetadataDirectoryName, coordinator.ConsensusDirectoryName} {
			source, destination := fs.PathJoin(oldDirectory, name), fs.PathJoin(stagingDirectory, name)
			if _, err := vfs.Clone(fs, fs, source, destination, vfs.CloneTryLink, vfs.CloneSync, skipLock); err != nil {
				return nil, err
			}
		}
		config.OnProgress("replaying the log")
		return openOrigin(fs, stagingDirectory, func(opened *origin) error {
			logDirectory := fs.PathJoin(stagingDirectory, coordinator.ConsensusDirectoryName)
			if err := opened.replayLog(ctx, config, logDirectory); err != nil {
				return fmt.Errorf("replay the copy of %s: %w", oldDirectory, err)
			}
			if len(opened.store.ListVolumes()) == 0 {
				return fmt.Errorf("%s holds no metadata", oldDirectory)
			}
			config.OnProgress("verifying the metadata")
			if err := opened.store.VerifyTables(fs.PathJoin(stagingDirectory, "checkpoint")); err != nil {
				return fmt.Errorf("the metadata in %s is unusable; use another survivor or a backup: %w", oldDirectory, err)
			}
			return fs.RemoveAll(logDirectory)
		})
	})
}

// newSuccessor returns a cluster that continues from the store, and whose first member will have its log in directory.
func (o *origin) newSuccessor(config Config, directory string) (*restore.Successor, error) {
	return restore.NewSuccessor(restore.Config{
		FS: config.FS, Directory: directory, Address: config.Address, Peers: config.Coordinators, Client: config.Client,
		Volumes: o.store.ListVolumes(),
	}, o.cluster, o.store.GetAppliedState())
}
