// Package index maps the replicas of a volume to their records. It lives in memory and is saved incrementally.
//
// Each checkpoint file holds the changes since the previous one, and a snapshot of the next range of transaction IDs.
// The ranges cycle through the ID space, and a file is removed once newer snapshots cover its range. No checkpoint
// therefore rewrites a large index, and loading reads little more than one copy of it.
package index

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	minSnapshotEntries = 4096
	// targetFileCount bounds the number of checkpoints in one cycle.
	targetFileCount = 1024
	// snapshotEntriesPerChange bounds the share of the files that changes occupy.
	snapshotEntriesPerChange = 2
)

// Index is not safe for concurrent use, except for methods that only read it and for Checkpoint.Write.
type Index struct {
	table
	files fileSet
	// changes holds the arguments of Set since the last checkpoint.
	changes []Entry
	// isTrackingChanges is false between Create and the first checkpoint, when no snapshot can be outdated.
	isTrackingChanges bool
	// snapshotLastIDs holds the upper bound of the snapshot in each required file, oldest first.
	snapshotLastIDs []protocol.TransactionID
	nextFileNumber  uint64
}

func newIndex(fs vfs.FS, directory string) *Index {
	return &Index{table: newTable(), files: fileSet{fs: fs, directory: directory}}
}

// Set stores entry, or removes its ID if its state is Absent.
func (x *Index) Set(entry Entry) {
	x.set(entry)
	if x.isTrackingChanges {
		x.changes = append(x.changes, entry)
	}
}

// HasChanges reports whether the index differs from its last checkpoint.
func (x *Index) HasChanges() bool {
	return len(x.changes) > 0 || !x.IsLoadable()
}

// IsLoadable reports whether the checkpoints cover the whole index. After Create that may take several.
func (x *Index) IsLoadable() bool {
	return slices.Contains(x.snapshotLastIDs, math.MaxUint64)
}

// Checkpoint is a captured state of an index. An index has at most one in progress.
type Checkpoint struct {
	files    fileSet
	number   uint64
	header   fileHeader
	metadata []byte
	changes  []Entry
	snapshot []Entry
	// obsoleteFileCount is the number of files, just below header.OldestFileNumber, that this one supersedes.
	obsoleteFileCount int
}

// BeginCheckpoint captures the index together with metadata, which Load returns. The caller then calls Write and, if
// that succeeds, FinishCheckpoint.
func (x *Index) BeginCheckpoint(metadata []byte) *Checkpoint {
	x.isTrackingChanges = true
	var firstID protocol.TransactionID
	if count := len(x.snapshotLastIDs); count > 0 {
		firstID = x.snapshotLastIDs[count-1] + 1 // Wraps to 0 at the end of a cycle.
	}
	entryCount := int(x.CountEntries())
	limit := max(minSnapshotEntries, entryCount/targetFileCount, snapshotEntriesPerChange*len(x.changes))
	snapshot := x.AppendEntries(make([]Entry, 0, min(limit, entryCount)), firstID)
	var lastID protocol.TransactionID = math.MaxUint64
	if len(snapshot) == limit {
		lastID = snapshot[limit-1].TransactionID
	}
	required := x.snapshotLastIDs
	for len(required) > 0 && firstID <= required[0] && required[0] <= lastID {
		required = required[1:]
	}
	return &Checkpoint{
		files: x.files, number: x.nextFileNumber, metadata: metadata, changes: x.changes, snapshot: snapshot,
		header: fileHeader{
			OldestFileNumber: x.nextFileNumber - uint64(len(required)), SnapshotLastID: lastID,
		},
		obsoleteFileCount: len(x.snapshotLastIDs) - len(required),
	}
}

// Write makes the checkpoint durable. It may run concurrently with any method of the index.
func (c *Checkpoint) Write() error {
	if err := c.files.writeFile(c.number, c.header, c.metadata, keepLastChanges(c.changes), c.snapshot); err != nil {
		return err
	}
	return c.files.removeFiles(c.header.OldestFileNumber-uint64(c.obsoleteFileCount), c.header.OldestFileNumber)
}

// FinishCheckpoint records that checkpoint is durable.
func (x *Index) FinishCheckpoint(checkpoint *Checkpoint) {
	x.changes = append([]Entry(nil), x.changes[len(checkpoint.changes):]...)
	x.snapshotLastIDs = append(x.snapshotLastIDs[checkpoint.obsoleteFileCount:], checkpoint.header.SnapshotLastID)
	x.nextFileNumber++
}

// keepLastChanges returns the last change of each ID. Most replicas are staged and published between two checkpoints.
func keepLastChanges(changes []Entry) []Entry {
	lastChanges := make([]Entry, 0, len(changes))
	indexesByID := make(map[protocol.TransactionID]int, len(changes)/2)
	for _, change := range changes {
		if changeIndex, isFound := indexesByID[change.TransactionID]; isFound {
			lastChanges[changeIndex] = change
		} else {
			indexesByID[change.TransactionID] = len(lastChanges)
			lastChanges = append(lastChanges, change)
		}
	}
	return lastChanges
}
