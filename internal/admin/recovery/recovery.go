// Package recovery creates a new cluster from what is left of one that has lost its coordinator majority: a backup, or
// the data directory of a surviving coordinator. It changes neither, and frees no replica (R7).
package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/consensus/restore"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// stagingDirectoryName is the subdirectory of the new data directory in which its content is built.
const stagingDirectoryName = "staging"

// Config describes the coordinator that receives the metadata.
type Config struct {
	FS vfs.FS
	// DataDirectory must hold no coordinator state.
	DataDirectory string
	// Coordinators holds the addresses of the new cluster's members, of which Address is this one's.
	Coordinators []string
	Address      string
	Client       *rpc.Client
	// PinnedClusterID, unless 0, must be a predecessor of the new cluster, so that the configured clients accept it.
	PinnedClusterID protocol.ClusterID
	// Cell is the number of the cell to restore, or nil if the configuration names no cells.
	Cell *uint32
	// SkipsFence leaves the old cluster's witnesses alone, so the operator must keep its coordinators from returning.
	SkipsFence bool
	// IsForced fences the known witnesses even if the old cluster may have others, which does not count as fenced.
	// Like SkipsFence, it also accepts log entries that a later leader may have discarded.
	IsForced bool
	// ConfirmPlan is called before anything but the staging directory changes. Its error cancels the recovery.
	ConfirmPlan func(*Plan) error
	OnProgress  func(message string)

	// isOffline leaves Client unused. It requires SkipsFence.
	isOffline bool
}

// createCluster makes config.DataDirectory that of a member of a new cluster, with the metadata that load provides.
func createCluster(
	ctx context.Context, config Config, load func(stagingDirectory string) (*origin, error),
) (_ *Plan, err error) {
	if !slices.Contains(config.Coordinators, config.Address) {
		return nil, fmt.Errorf("address %s is not among the new cluster's coordinators %q",
			config.Address, config.Coordinators)
	}
	fs, contentNames := config.FS, []string{coordinator.MetadataDirectoryName, coordinator.ConsensusDirectoryName}
	lock, err := disk.LockDataDirectory(fs, config.DataDirectory, string(manifest.RoleCoordinator))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	for _, name := range contentNames {
		if _, err := fs.Stat(fs.PathJoin(config.DataDirectory, name)); !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("data directory %s already holds a coordinator's state; rename it or choose another",
				config.DataDirectory)
		}
	}
	stagingDirectory := fs.PathJoin(config.DataDirectory, stagingDirectoryName)
	if err := errors.Join(fs.RemoveAll(stagingDirectory), disk.CreateDirectory(fs, stagingDirectory)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, fs.RemoveAll(stagingDirectory)) }()

	source, err := load(stagingDirectory)
	if err != nil {
		return nil, err
	}
	plan, err := stageSuccessor(ctx, config, stagingDirectory, source)
	if err := errors.Join(err, source.store.Close()); err != nil {
		return nil, err
	}
	// A coordinator refuses metadata without an identity, so it cannot start after only the first rename.
	for _, name := range contentNames {
		err := fs.Rename(fs.PathJoin(stagingDirectory, name), fs.PathJoin(config.DataDirectory, name))
		if err := errors.Join(err, disk.SyncDirectory(fs, config.DataDirectory)); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// stageSuccessor has the plan confirmed, completes the staging directory and fences the old cluster.
func stageSuccessor(ctx context.Context, config Config, stagingDirectory string, source *origin) (*Plan, error) {
	if err := source.checkCell(ctx, config); err != nil {
		return nil, err
	}
	successor, err := source.newSuccessor(config, config.FS.PathJoin(stagingDirectory, coordinator.ConsensusDirectoryName))
	if err != nil {
		return nil, err
	}
	var predecessor restore.PredecessorStatus
	if !config.isOffline {
		config.OnProgress("contacting the old coordinators and witnesses")
		predecessor = successor.ProbePredecessor(ctx)
	}
	if pin := config.PinnedClusterID; pin != 0 && !successor.HasPredecessor(pin) {
		return nil, fmt.Errorf("the metadata belongs to cluster %016x, expected the configured cluster_id %016x or a "+
			"cluster of its volumes; use that cluster's metadata and start its volumes, or correct cluster_id",
			source.cluster.ClusterId, pin)
	}
	if predecessor.HasMajority {
		return nil, fmt.Errorf("cluster %016x has not lost its majority: the coordinators %q are running",
			source.cluster.ClusterId, predecessor.RunningMembers)
	}
	if !predecessor.CanFence && !config.SkipsFence {
		return nil, fmt.Errorf("witnesses of cluster %016x are unreachable, so its coordinators cannot be fenced; "+
			"start the volumes and check the cluster secret, or pass --skip-fence", source.cluster.ClusterId)
	}
	if predecessor.SearchError != nil && !config.SkipsFence && !config.IsForced {
		return nil, fmt.Errorf("cluster %016x may have unknown witnesses, so its coordinators cannot be fenced with "+
			"certainty: %w; start every volume, or pass --force and never start the old coordinators again",
			source.cluster.ClusterId, predecessor.SearchError)
	}
	if state := source.store.GetAppliedState(); source.unprovenTailCount > 0 && !config.SkipsFence && !config.IsForced {
		return nil, fmt.Errorf("the coordinator's log ends at index %d of term %d, and a later leader may have discarded "+
			"%d of its last entries, because no volume has recorded the end of their term; use a later survivor or backup "+
			"if one exists, and otherwise pass --force to apply them",
			state.Index, state.Term, source.unprovenTailCount)
	}
	plan := newPlan(config, source, successor.ClusterID, predecessor)
	if err := config.ConfirmPlan(plan); err != nil {
		return nil, err
	}

	entry, state, err := successor.GetFirstEntry()
	if err != nil {
		return nil, err
	}
	role := string(manifest.RoleCoordinator)
	if err := disk.RaiseDirectoryVersion(config.FS, config.DataDirectory, role, uint32(entry.ClusterVersion)); err != nil {
		return nil, err
	}
	err = errors.Join(source.store.BeginSuccessor(entry, state), successor.CreateFirstMember(entry))
	if err != nil || config.SkipsFence {
		return plan, err
	}
	// A recovery that needs the force only for its last entries has found every volume, and fences all of them if it can.
	if predecessor.SearchError == nil && source.unprovenTailCount > 0 && successor.Fence(ctx, true) == nil {
		plan.IsFenced = true
	} else if err := successor.Fence(ctx, plan.IsFenced); err != nil {
		return plan, err
	}
	if plan.IsFenced {
		if err := successor.CheckFenceIsComplete(ctx); err != nil {
			return plan, fmt.Errorf("the fence is incomplete, and no cluster was created: %w; repeat the command", err)
		}
	}
	return plan, waitForLeaseExpiry(ctx, config.OnProgress)
}

// waitForLeaseExpiry returns once every volume lease that precedes the fence has ended (R17). It precedes the rename of
// the staging directory, so the new cluster cannot start earlier. No failed call proves that an old coordinator has
// stopped, so the wait is never skipped.
func waitForLeaseExpiry(ctx context.Context, onProgress func(message string)) error {
	onProgress(fmt.Sprintf("waiting %v until the old coordinators have stopped serving", protocol.VolumeLeaseWait))
	if !async.Sleep(ctx, protocol.VolumeLeaseWait) {
		return fmt.Errorf("the volumes are fenced, but no cluster was created; repeat the command: %w", ctx.Err())
	}
	return nil
}
