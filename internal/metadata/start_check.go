package metadata

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// checkDirectory proves that a Pebble directory has lost nothing that was flushed (R19), and returns its record. Pebble
// takes a damaged end of its manifest for a torn write, and a missing manifest for a new database. It would then delete
// the tables that it does not know, so the check changes nothing.
func checkDirectory(options *Options, directory string) (*metadatapb.StoreRecord, error) {
	record, err := readRecord(options.FS, directory)
	if err != nil {
		return nil, err
	}
	if record.GetDamage() != "" {
		return nil, fmt.Errorf("%w, as %s says: %s",
			ErrDamaged, options.FS.PathJoin(directory, recordFileName), record.Damage)
	}
	if isNew, err := isNewDirectory(options, directory, record); err != nil {
		return nil, err
	} else if isNew {
		return &metadatapb.StoreRecord{IsVerified: true}, nil
	}
	var row *metadatapb.State
	if err := inspectDirectory(options, directory, func(r *reader) { row = schema.GetState(r) }); err != nil {
		return nil, classifyDamage(err)
	}
	if row.AppliedIndex < record.GetFlushedIndex() {
		return nil, fmt.Errorf("%w: %s ends at index %d, but was flushed up to index %d",
			ErrDamaged, directory, row.AppliedIndex, record.FlushedIndex)
	}
	if record == nil {
		// The first release writes no record. It numbers its directories too, and all but the first are copies. Any
		// later store may have been an unverified copy.
		isOriginal := row.ClusterVersion == protocol.ClusterVersion0 && directory == options.getDatabasePath(1)
		record = &metadatapb.StoreRecord{IsVerified: isOriginal}
	}
	return record, nil
}

// isNewDirectory reports whether the store in directory, which has record, is new or its creation was interrupted.
func isNewDirectory(options *Options, directory string, record *metadatapb.StoreRecord) (bool, error) {
	names, err := options.FS.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	return record == nil && !slices.ContainsFunc(names, pebbleguard.IsTablePath), nil
}

// classifyOpenError applies classifyDamage to openErr if directory is new, because checkDirectory has not inspected it.
func classifyOpenError(options *Options, directory string, openErr error) error {
	if record, err := readRecord(options.FS, directory); err == nil {
		if isNew, _ := isNewDirectory(options, directory, record); isNew {
			return classifyDamage(openErr)
		}
	}
	return openErr
}

// checkSequenceNumbers returns an error if db would hide some of its rows, and number new writes below old ones. That
// follows from the loss of a manifest's second record, even if that record has added no table.
func checkSequenceNumbers(db *pebble.DB) error {
	// Only a snapshot's metric reveals the next sequence number. Nothing is read through it.
	snapshot := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			return fmt.Errorf("table %s has sequence number %d, but the manifest continues at %d",
				table.FileNum, table.LargestSeqNum, next)
		}
	}
	return nil
}
