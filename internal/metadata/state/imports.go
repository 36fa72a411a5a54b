package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// Imports and drops change the rows of a copy (R31). They emit no event and schedule no sweep, which would hit a later
// import of the same upload. Whatever they are given, they leave each key valid, or refuse.

// importedOutcomeMargin is added to the expiry of an imported outcome, because the log times of cells drift apart.
const importedOutcomeMargin = protocol.IdempotencyRetention

// checkCopy returns a refusal unless the rows of name are a copy that may be changed. Every import and drop calls it.
func (m *Machine) checkCopy(moveID uint64, name ObjectName, isRemoval bool) *protocol.Outcome {
	if err := m.cells.CheckNotReconciling(); err != nil {
		return toCodedRefusal(err)
	}
	if refusal := m.checkCellTakesWrites(name.Bucket); refusal != nil && !isRemoval {
		return refusal
	}
	number := slot.Compute(name.Bucket, name.Key)
	phase := m.slots.row.FindRange(number).GetPhase()
	if isRemoval && moveID == 0 && phase == protocol.SlotPhase_SLOT_DROPPING {
		return nil
	}
	if !m.isMoving(name) {
		return newMoveRefusal("slot %d is %s in cell %d", number, phase.FormatName(), m.cells.Cell)
	}
	return m.checkMove(moveID, protocol.SlotPhase_SLOT_IMPORTING)
}

// newConflict refuses a change that does not fit the copy, which its sender must read again.
func newConflict(format string, arguments ...any) *protocol.Outcome {
	return newRefusal(protocol.Code_VERSION_CHANGED, format, arguments...)
}

func validateImportCommand(command *protocol.ImportCommand) error {
	if command.GetAddOutcomes() != nil || command.GetAdvance() != nil {
		return nil
	}
	return cmp.Or(protocol.ValidateBucketName(command.Item.GetBucket()), protocol.ValidateKey(command.Item.GetKey()))
}

func (m *Machine) applyImportCommand(command *protocol.ImportCommand) *protocol.Outcome {
	return cmp.Or(m.runImportChange(command), &protocol.Outcome{})
}

// runImportChange returns a refusal or nil.
func (m *Machine) runImportChange(command *protocol.ImportCommand) *protocol.Outcome {
	if page := command.GetAddOutcomes(); page != nil {
		return m.importOutcomes(command.MoveId, page)
	}
	if advance := command.GetAdvance(); advance != nil {
		return m.advanceImport(command.MoveId, advance)
	}
	item, name := command.Item, ObjectName{command.Item.Bucket, command.Item.Key}
	_, removesPart := command.Change.(*protocol.ImportCommand_RemovePart)
	isRemoval := removesPart || command.GetRemoveVersion() != nil || command.GetRemoveUpload()
	if refusal := m.checkCopy(command.MoveId, name, isRemoval); refusal != nil {
		return refusal
	}
	switch change := command.Change.(type) {
	case *protocol.ImportCommand_PutVersion:
		return m.importVersion(name, change.PutVersion, nil)
	case *protocol.ImportCommand_RemoveVersion:
		m.removeCopiedVersion(name, change.RemoveVersion)
		return nil
	case *protocol.ImportCommand_PutUpload:
		return m.importUpload(item, change.PutUpload)
	case *protocol.ImportCommand_PutPart:
		return m.importPart(item, change.PutPart)
	case *protocol.ImportCommand_RemovePart:
		return m.removeCopiedPart(item, change.RemovePart)
	case *protocol.ImportCommand_RemoveUpload:
		return m.removeCopiedUpload(item)
	default:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "import command has no change")
	}
}

func validateImport(prepare *protocol.Prepare) error {
	write := prepare.Write
	if _, isNumeric := schema.ParseVersionID(write.Owner.VersionId); write.Owner.UploadId == 0 && !isNumeric {
		// Resolve would find another version once this one is noncurrent, and call the replicas dead.
		return errors.New("the owner of an imported version has no numeric version ID")
	}
	return cmp.Or(validateVolumeIDs(prepare.VolumeIds, write.GetLayout().CountShards()),
		protocol.ValidateBucketName(write.Owner.Bucket), protocol.ValidateKey(write.Owner.Key))
}

// decideImport writes the owner row of an imported chunk.
func (m *Machine) decideImport(
	prepare *protocol.Prepare, votes []*protocol.Vote,
) (outcome *protocol.Outcome, isCommitted bool) {
	write, name := prepare.Write, getOwnerName(prepare.Write.Owner)
	refusal := cmp.Or(m.checkCopy(write.Import.MoveId, name, false), m.checkRootKey(prepare), m.checkPutDomains(prepare),
		m.checkVotes(prepare, votes, func(int) uint32 { return write.Checksum }))
	if refusal != nil {
		return refusal, false
	}
	chunk := schema.NewChunkRow(prepare)
	chunk.WriteID = write.Import.WriteTransactionId
	switch {
	case write.Owner.UploadId != 0:
		refusal = m.importUploadChunk(write.Owner, &chunk)
	case write.Owner.VersionId != (schema.VersionID{TransactionID: chunk.WriteID}).String():
		refusal = newRefusal(protocol.Code_INVALID_ARGUMENT, "owner names version %s, which its chunk does not have",
			write.Owner.VersionId)
	default:
		refusal = m.importVersion(name, write.Import.VersionRow, &chunk)
	}
	if refusal != nil {
		return refusal, false
	}
	m.countAddedChunk(chunk.GetVolumes())
	return &protocol.Outcome{}, true
}

// importOutcomes takes the pages in order, because the last outcome of a request ID is the valid one.
func (m *Machine) importOutcomes(moveID uint64, page *protocol.OutcomePage) *protocol.Outcome {
	if refusal := m.checkMove(moveID, protocol.SlotPhase_SLOT_IMPORTING); refusal != nil {
		return refusal
	}
	progress := m.state.Move.Progress
	if page.Start != progress.OutcomePosition || page.End < page.Start {
		return newConflict("outcomes start at position %d, expected %d", page.Start, progress.OutcomePosition)
	}
	outcomes := make([]protocol.Outcome, len(page.Outcomes))
	for index, moved := range page.Outcomes {
		err := cmp.Or(validateRequest(&protocol.Request{Id: moved.RequestId}), outcomes[index].UnmarshalVT(moved.Outcome))
		if err != nil {
			return toRefusal(err)
		}
	}
	for index, moved := range page.Outcomes {
		expiry := max(m.logTime+moved.RemainingMillis, 0)
		if moved.RemainingMillis >= 0 {
			expiry += importedOutcomeMargin.Milliseconds()
		}
		if stored, storedExpiry := m.outcomes.findStored(moved.RequestId, 0); stored == nil || storedExpiry < expiry {
			m.state.OpenGeneration.IsHeld = true // A slow write may have held it in the source.
			m.outcomes.store(&protocol.Request{Id: moved.RequestId, DeadlineLogTime: expiry}, &outcomes[index], m.logTime)
		}
	}
	progress.OutcomePosition = page.End
	return nil
}

// advanceImport ignores the cursors that another run of the command has already passed.
func (m *Machine) advanceImport(moveID uint64, advance *protocol.AdvanceImport) *protocol.Outcome {
	if refusal := m.checkMove(moveID, protocol.SlotPhase_SLOT_IMPORTING); refusal != nil {
		return refusal
	}
	progress, start, end := m.state.Move.Progress, advance.Start, advance.End
	if start.GetJournalPosition() > progress.JournalPosition ||
		!progress.IsScanComplete && bytes.Compare(start.GetScanCursor(), progress.ScanCursor) > 0 {
		return newConflict("the cursors would leave a gap after journal position %d", progress.JournalPosition)
	}
	progress.JournalPosition = max(progress.JournalPosition, end.GetJournalPosition())
	if !progress.IsScanComplete &&
		(end.GetIsScanComplete() || bytes.Compare(end.GetScanCursor(), progress.ScanCursor) > 0) {
		progress.ScanCursor, progress.IsScanComplete, progress.Scanned = end.ScanCursor, end.IsScanComplete, end.Scanned
	}
	return nil
}
