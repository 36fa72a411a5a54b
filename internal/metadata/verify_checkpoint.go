package metadata

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// CheckpointSummary describes a checkpoint whose rows have all been read.
type CheckpointSummary struct {
	ObjectCount uint64
	// NoncurrentCount is the number of noncurrent versions, without delete markers.
	NoncurrentCount uint64
	// IsSumVerified means that the rows add up to what the coordinators' rows did (R19).
	IsSumVerified bool
	// Mark names the last entry whose term has an ID, without a cluster ID. It is nil if no term has one.
	Mark *protocol.Mark
	// Cells is never nil.
	Cells *protocol.CellState
}

// VerifyCheckpoint decodes and adds up every row of the checkpoint in directory. It compares the total with expected,
// unless that is nil or belongs to another epoch.
func VerifyCheckpoint(fs vfs.FS, directory string, expected *protocol.Recount) (result CheckpointSummary, err error) {
	err = inspectDirectory(newInspectionOptions(fs, directory), directory, func(r *reader) {
		state := schema.GetState(r)
		if state.AppliedIndex == 0 {
			r.RecordError(errors.New("it has no applied state: the applied index is 0"))
			return
		}
		result.Mark, result.Cells = readAppliedMark(r), schema.GetCellState(r)
		difference := -state.RowSum
		for key, value := range r.ScanRange(nil, nil) {
			if schema.IsSummed(key[0]) {
				difference += schema.HashRow(key, value)
			}
			if key[0] == schema.TableObject {
				// Describing these rows would double the time of the scan.
				r.decodeWholeObject(key, value)
				result.ObjectCount++
				continue
			}
			if key[0] == schema.TableVersion && !schema.DecodeObject(r, key, value).IsDeleteMarker {
				result.NoncurrentCount++
			}
			if key[0] != schema.TableDelta {
				r.describeRow(key, value)
			}
		}
		schema.ReplayDeltaLog(r)
		for _, generation := range listGenerations(r) {
			difference += computeGenerationDifference(r, generation)
		}
		result.IsSumVerified = state.SumEpoch != 0 && state.SumEpoch == expected.GetEpoch()
		if result.IsSumVerified && difference != expected.Difference {
			r.RecordError(fmt.Errorf("rows are missing or changed: their total differs from the row sum by %016x, "+
				"expected %016x", difference, expected.Difference))
		}
	})
	return result, err
}
