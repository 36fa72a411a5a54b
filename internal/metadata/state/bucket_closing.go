package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// The home cell deletes a bucket only while it is closed in every cell, after each has found it empty (R32).

func validateClosing(closing *protocol.SetClosedBucket) error {
	if closing.Bucket == "" {
		return nil
	}
	return protocol.ValidateBucketName(closing.Bucket)
}

func (m *Machine) setClosedBucket(closing *protocol.SetClosedBucket) *protocol.Outcome {
	if !m.cells.HasCellList() {
		return newNoCellList()
	}
	m.closeBucket(closing.Bucket)
	return &protocol.Outcome{}
}

// closeBucket reopens any other bucket. name may be empty.
func (m *Machine) closeBucket(name string) {
	m.changeCells(func(cells *protocol.CellState) { cells.ClosedBucket = name })
}

// checkCellTakesWrites returns a refusal if the cell is suspended or has closed the bucket. That refusal is never
// stored as an outcome.
func (m *Machine) checkCellTakesWrites(bucketName string) *protocol.Outcome {
	if err := m.cells.CheckNotSuspended(); err != nil {
		return toCodedRefusal(err)
	}
	if bucketName != "" && bucketName == m.cells.ClosedBucket {
		return newRefusal(protocol.Code_SLOT_MOVING, "bucket %q is being deleted", bucketName)
	}
	return nil
}

// checkOtherCellsAreEmpty relies on the leader, which proposes the deletion of a closed bucket only after every cell
// has reported it closed and empty.
func (m *Machine) checkOtherCellsAreEmpty(name string) *protocol.Outcome {
	if m.cells.HasSeveralCells() && m.cells.ClosedBucket != name {
		return newRefusal(protocol.Code_BUCKET_NOT_EMPTY,
			"bucket %q is not empty: another cell has objects of it, or a copy that 'zalstore cell drop' removes", name)
	}
	return nil
}
