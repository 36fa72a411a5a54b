package volume

import (
	"context"
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Restored metadata calls every replica dead that was written after the backup. A volume that moves to a restored
// cluster therefore retains all replicas that it holds at that moment, until an operator ends the retention (R7).

// unboundedRetention is the last retained ID of a volume that does not know the IDs of all of its replicas.
const unboundedRetention protocol.TransactionID = math.MaxUint64

// retentionFile holds the last retained transaction ID. Of two copies, the one that retains more counts.
var retentionFile = stateFile[protocol.TransactionID]{
	name: "retention", formatVersion: 1, fallback: new(unboundedRetention),
	merge: func(first, second protocol.TransactionID) protocol.TransactionID { return max(first, second) },
}

// repairRetention makes the volume retain everything if no copy of its retention is left.
func repairRetention(fs vfs.FS, directory string) error {
	stored, err := identityFile.read(fs, directory)
	if err != nil {
		return err
	}
	if _, err := retentionFile.read(fs, directory); errors.Is(err, os.ErrNotExist) && stored.HasRetained {
		return retentionFile.write(fs, directory, unboundedRetention)
	}
	return retentionFile.repair(fs, directory)
}

// restoreRetention writes those files of the retention that are missing while the volume is running.
func (v *volume) restoreRetention() {
	fs, directory := v.config.FS, v.config.DataDirectory
	if !v.hasRetentionFile.Load() || v.hasUnlinkedFiles() {
		return
	}
	isMissing := disk.IsCopyMissing(fs, fs.PathJoin(directory, retentionFile.name))
	// The flag excludes handleEndRetention, the only concurrent writer.
	if !isMissing || v.isEndingRetention.Swap(true) {
		return
	}
	defer v.isEndingRetention.Store(false)
	if err := retentionFile.write(fs, directory, v.getLastRetainedID()); err != nil && !disk.IsFull(err) {
		v.logger.Warn("deleted retention was not restored", "error", err)
	}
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

// readRetention returns 0 if the volume retains nothing.
func readRetention(fs vfs.FS, directory string) (lastID protocol.TransactionID, hasFile bool, err error) {
	lastID, err = retentionFile.read(fs, directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	}
	return lastID, true, err
}

func (v *volume) setRetention(lastID protocol.TransactionID) error {
	if err := retentionFile.write(v.config.FS, v.config.DataDirectory, lastID); err != nil {
		return err
	}
	v.lastRetainedID.Store(uint64(lastID))
	v.hasRetentionFile.Store(true)
	v.announceStatus()
	v.logger.Info("retention changed", "last_retained_transaction", protocol.FormatTransactionID(lastID))
	return nil
}

// retainReplicas durably retains every replica on the disk. lastID is the result of findLastTransactionID. Read errors
// can hide records with any ID from the index, so the retention has no bound until a start has scanned them.
func (v *volume) retainReplicas(lastID protocol.TransactionID) error {
	if v.store.Load().HasUnscannedExtents() {
		lastID = unboundedRetention
	}
	// An empty volume retains too, so that it shows that other volumes, which may be down, await the release.
	return v.setRetention(max(lastID, 1))
}

// findLastTransactionID returns the highest ID in the index, or the bound of the retention if that is higher.
func (v *volume) findLastTransactionID() protocol.TransactionID {
	lastID := v.getLastRetainedID()
	if lastID == unboundedRetention {
		lastID = 0
	}
	for entry := range v.store.Load().IterateReplicas(lastID) {
		lastID = entry.TransactionID
	}
	return lastID
}

// boundRetention gives an unbounded retention its bound once the index is complete. It must precede the first
// registration, after which handleEndRetention may run.
func (v *volume) boundRetention() {
	if v.getLastRetainedID() != unboundedRetention || v.store.Load().HasUnscannedExtents() {
		return
	}
	if err := v.retainReplicas(v.findLastTransactionID()); err != nil {
		v.logger.Warn("retention stays unbounded", "error", err)
	}
}

// handleEndRetention records a sweep first, because the volume has confirmed deletions of retained replicas without
// erasing them, and nothing delivers those again.
func (v *volume) handleEndRetention(
	ctx context.Context, request *protocol.EndRetentionRequest,
) (*protocol.Empty, error) {
	if _, err := v.admitRequest(request, accessMaintain); err != nil {
		return nil, err
	}
	if v.isEndingRetention.Swap(true) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "another request is ending the retention of volume %d",
			request.VolumeId)
	}
	defer v.isEndingRetention.Store(false)
	if !v.requestSweep(ctx) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d could not record its sweep", request.VolumeId)
	}
	// A sweep that has begun meanwhile skips the retained replicas.
	defer v.isSweepDue.Store(true)
	if err := v.setRetention(0); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, v.forgetUnlistedVolumes(ctx)
}

// checkEnrollment keeps a restore, or a superseded leader, from taking the witness register of a working cluster.
func (v *volume) checkEnrollment(clusterID protocol.ClusterID) error {
	if ownID := v.status.Load().ClusterID; clusterID != ownID && v.canCallCoordinators() {
		return protocol.Errorf(protocol.Code_WRONG_CLUSTER, "the volume belongs to cluster %016x, which has a leader",
			ownID)
	}
	return nil
}

func (v *volume) getLastRetainedID() protocol.TransactionID {
	return protocol.TransactionID(v.lastRetainedID.Load())
}
