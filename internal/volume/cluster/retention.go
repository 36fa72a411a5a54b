package cluster

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// Restored metadata calls every replica dead that was written after the backup. A volume that moves to a restored
// cluster therefore retains all replicas that it holds at that moment, until an operator ends the retention (R7).

// unboundedRetention is the last retained ID of a volume that does not know the IDs of all of its replicas.
const unboundedRetention protocol.TransactionID = math.MaxUint64

// retentionFile holds the last retained transaction ID. Of two copies, the one that retains more counts.
var retentionFile = statefile.File[protocol.TransactionID]{
	Name: "retention", FormatVersion: 1, Fallback: new(unboundedRetention),
	Merge: func(first, second protocol.TransactionID) protocol.TransactionID { return max(first, second) },
}

// repairRetention makes the volume retain everything if no copy of its retention is left.
func repairRetention(directory statefile.Directory) error {
	stored, err := identityFile.Read(directory)
	if err != nil {
		return err
	}
	if _, err := retentionFile.Read(directory); errors.Is(err, os.ErrNotExist) && stored.HasRetained {
		return retentionFile.Write(directory, unboundedRetention)
	}
	return retentionFile.Repair(directory)
}

// retention holds the content of retentionFile.
type retention struct {
	directory statefile.Directory
	logger    *slog.Logger
	sweep     *SweepRequest
	onChange  func()
	lastID    atomic.Uint64
	hasFile   atomic.Bool
	isEnding  atomic.Bool
}

// restoreFiles writes those files of the retention that are missing while the volume is running.
func (r *retention) restoreFiles() {
	if !r.hasFile.Load() {
		return
	}
	isMissing := retentionFile.IsCopyMissing(r.directory)
	// The flag excludes the method end, the only concurrent writer.
	if !isMissing || r.isEnding.Swap(true) {
		return
	}
	defer r.isEnding.Store(false)
	if err := retentionFile.Write(r.directory, r.getLastID()); err != nil && !disk.IsFull(err) {
		r.logger.Warn("deleted retention was not restored", "error", err)
	}
}

// readRetention returns 0 if the volume retains nothing.
func readRetention(directory statefile.Directory) (lastID protocol.TransactionID, hasFile bool, err error) {
	lastID, err = retentionFile.Read(directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	}
	return lastID, true, err
}

func (r *retention) setLastID(lastID protocol.TransactionID) error {
	if err := retentionFile.Write(r.directory, lastID); err != nil {
		return err
	}
	r.lastID.Store(uint64(lastID))
	r.hasFile.Store(true)
	r.onChange()
	r.logger.Info("retention changed", "last_retained_transaction", protocol.FormatTransactionID(lastID))
	return nil
}

// retainReplicas durably retains every replica on the disk. lastID is the result of findLastTransactionID. Read errors
// can hide records with any ID from the index, so the retention has no bound until a start has scanned them.
func (r *retention) retainReplicas(store Store, lastID protocol.TransactionID) error {
	if store.HasUnscannedExtents() {
		lastID = unboundedRetention
	}
	// An empty volume retains too, so that it shows that other volumes, which may be down, await the release.
	return r.setLastID(max(lastID, 1))
}

// findLastTransactionID returns the highest ID in the index, or the bound of the retention if that is higher.
func (r *retention) findLastTransactionID(store Store) protocol.TransactionID {
	lastID := r.getLastID()
	if lastID == unboundedRetention {
		lastID = 0
	}
	for entry := range store.IterateReplicas(lastID) {
		lastID = entry.TransactionID
	}
	return lastID
}

// bound gives an unbounded retention its bound once the index is complete. It must precede the first
// registration, after which the method end may run.
func (r *retention) bound(store Store) {
	if r.getLastID() != unboundedRetention || store.HasUnscannedExtents() {
		return
	}
	if err := r.retainReplicas(store, r.findLastTransactionID(store)); err != nil {
		r.logger.Warn("retention stays unbounded", "error", err)
	}
}

func (r *retention) getLastID() protocol.TransactionID {
	return protocol.TransactionID(r.lastID.Load())
}

// end records a sweep first, because the volume has confirmed deletions of retained replicas without erasing them, and
// nothing delivers those again. It calls cleanUp after the change, while it still excludes sweeps and other calls.
func (r *retention) end(ctx context.Context, volumeID protocol.VolumeID, cleanUp func(context.Context) error) error {
	if r.isEnding.Swap(true) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "another request is ending the retention of volume %d", volumeID)
	}
	defer r.isEnding.Store(false)
	if !r.sweep.record(ctx) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d could not record its sweep", volumeID)
	}
	// A sweep that has begun meanwhile skips the retained replicas.
	defer r.sweep.isDue.Store(true)
	if err := r.setLastID(0); err != nil {
		return err
	}
	return cleanUp(ctx)
}
