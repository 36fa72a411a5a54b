package state

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Every change of a version, an upload or a finished part passes through this file, which maintains the digest of a
// move and, in the source, its journal (R31). Outcomes need no journal: they are stored in order, with their slot.

// journalSegmentBits selects the 65,536 journal entries that share a key prefix, and are discarded together.
const journalSegmentBits = 16

func (m *Machine) isMoving(name ObjectName) bool {
	return m.state.Move != nil && m.movingSlots.ContainsKey(name.Bucket, name.Key)
}

// trackVersion accounts for the replacement of previous by next. A change of replicas is none.
func (m *Machine) trackVersion(name ObjectName, previous, next *schema.ObjectRow) {
	if !m.isMoving(name) {
		return
	}
	change := schema.HashVersion(name.Bucket, name.Key, next) - schema.HashVersion(name.Bucket, name.Key, previous)
	if m.state.Move.Digest += change; change != 0 {
		m.appendToJournal(name, &protocol.MoveItem{FirstVersionId: findOlderID(previous, next).String()})
	}
}

// findOlderID returns the lower ID of two versions, of which one may be absent.
func findOlderID(left, right *schema.ObjectRow) schema.VersionID {
	if left.Kind == schema.ObjectAbsent ||
		right.Kind != schema.ObjectAbsent && right.GetVersionID().Compare(left.GetVersionID()) < 0 {
		return right.GetVersionID()
	}
	return left.GetVersionID()
}

// trackUpload must precede the write of the row of upload or, if isRemoved, its deletion and that of its parts.
func (m *Machine) trackUpload(upload *metadatapb.Upload, isRemoved bool) {
	name, id := getUploadName(upload), upload.Description.UploadId
	if !m.isMoving(name) {
		return
	}
	previous, next := schema.GetUpload(m.batch, id), upload
	if isRemoved {
		next = nil
	}
	m.state.Move.Digest += schema.HashUpload(next) - schema.HashUpload(previous)
	if schema.HasPartTerms(previous) && !schema.HasPartTerms(next) {
		m.state.Move.Digest -= schema.SumParts(m.batch, id)
	} else if schema.HasPartTerms(next) && !schema.HasPartTerms(previous) {
		m.state.Move.Digest += schema.SumParts(m.batch, id)
	}
	if schema.IsMovedUpload(previous) || schema.IsMovedUpload(next) {
		m.appendToJournal(name, &protocol.MoveItem{UploadId: id})
	}
}

// trackPart accounts for a part that has been finished (sign +1) or removed (-1). The caller then writes upload, which
// must still have the phase of its row.
func (m *Machine) trackPart(upload *metadatapb.Upload, part *metadatapb.Part, sign int64) {
	if schema.HasPartTerms(upload) && m.isMoving(getUploadName(upload)) {
		m.state.Move.Digest += uint64(sign) * schema.HashPart(upload.Description.UploadId, part)
	}
}

// trackCompletionRecord accounts for a new record of upload. The digest does not cover those of an open upload.
func (m *Machine) trackCompletionRecord(upload *metadatapb.Upload) {
	if name := getUploadName(upload); schema.IsMovedUpload(upload) && m.isMoving(name) {
		m.appendToJournal(name, &protocol.MoveItem{UploadId: upload.Description.UploadId})
	}
}

// appendToJournal sets the bucket and the key of item.
func (m *Machine) appendToJournal(name ObjectName, item *protocol.MoveItem) {
	if move, b := m.state.Move, m.batch; move.IsSource() {
		item.Bucket, item.Key = name.Bucket, name.Key
		b.scratch = b.appendRecord(b.scratch[:0], item)
		b.replaceKnown(schema.MakeJournalKey(move.MoveId, move.JournalEnd), nil, b.scratch)
		move.JournalEnd++
	}
}

// discardJournal sweeps the segments from that of Move.JournalStart up to the one that contains end, exclusive.
func (m *Machine) discardJournal(end uint64) {
	move := m.state.Move
	for segment := move.JournalStart >> journalSegmentBits; segment < end>>journalSegmentBits; segment++ {
		key := schema.MakeJournalKey(move.MoveId, segment<<journalSegmentBits)
		m.sweepRows(&metadatapb.Sweep{Prefix: key[:len(key)-journalSegmentBits/8]})
	}
	move.JournalStart = end
}
