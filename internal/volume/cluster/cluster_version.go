package cluster

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// directoryFormat holds what a cluster must support to use the data directory: its version and its root key.
type directoryFormat struct {
	directory statefile.Directory
	logger    *slog.Logger
	// lock guards the directory version and the changes of rootKeyHash, which is the content of rootKeyFile.
	lock        *semaphore.Weighted
	rootKeyHash atomic.Uint64
}

func newDirectoryFormat(config Config, stored StoredState) *directoryFormat {
	format := &directoryFormat{directory: config.Directory, logger: config.Logger, lock: semaphore.NewWeighted(1)}
	format.rootKeyHash.Store(uint64(stored.rootKeyHash))
	return format
}

// adoptClusterVersion makes the data directory unusable for a release that does not support the version in view (R18).
// next is the volume's status. A failure is repeated at the next heartbeat.
func (f *directoryFormat) adoptClusterVersion(next *Status, view *protocol.View) {
	if view.GetClusterId() != next.ClusterID || view.GetClusterVersion() <= next.clusterVersion {
		return
	}
	if !f.lock.TryAcquire(1) {
		return
	}
	defer f.lock.Release(1)
	if err := f.raiseDirectory(view.ClusterVersion); err != nil {
		f.logger.Warn("directory version was not raised", "error", err)
		return
	}
	next.clusterVersion = view.ClusterVersion
}

// raiseDirectory needs the lock.
func (f *directoryFormat) raiseDirectory(version protocol.ClusterVersion) error {
	return disk.RaiseDirectoryVersion(f.directory.FS, f.directory.Path, string(manifest.RoleVolume), uint32(version))
}

// PrepareForFragment precedes the stage of a fragment whose chunk has seal. It records the root key of that seal (R25),
// and fails until the data directory locks out the earlier releases, which would serve the fragment as a chunk.
func (m *Member) PrepareForFragment(ctx context.Context, seal chunkcipher.Seal) error {
	hash, err := m.FindUnrecordedRootKey(seal)
	if err == nil && hash != 0 {
		err = m.RecordRootKey(ctx, hash)
	}
	if err == nil && m.GetStatus().clusterVersion < protocol.ClusterVersion3 {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "a fragment needs cluster version %d, but the volume has %d",
			protocol.ClusterVersion3, m.GetStatus().clusterVersion)
	}
	return err
}
