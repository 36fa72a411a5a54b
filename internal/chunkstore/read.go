package chunkstore

import (
	"errors"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Description is the content of a replica's footer.
type Description struct {
	Owner    *protocol.Owner
	Checksum uint32
}

// Describe reads a replica's footer.
func (s *Store) Describe(id protocol.TransactionID) (Description, error) {
	record, err := s.readReplica(id, noPayload, readCached)
	defer record.payload.Release()
	if err != nil {
		s.markUnreadable(record.entry, err)
		return Description{}, err
	}
	return record.describe()
}

// Verify reads a whole replica from the disk, not from a cache, and records whether it is damaged. If only its payload
// is, the description is valid although there is an error.
func (s *Store) Verify(id protocol.TransactionID) (Description, error) {
	record, verifyErr := s.readVerified(id)
	defer record.payload.Release()
	if record.transactionID == 0 {
		return Description{}, verifyErr
	}
	description, err := record.describe()
	if err != nil {
		return Description{}, err
	}
	return description, verifyErr
}

// HasReplica reports whether the index holds the replica and it is not known to be damaged.
func (s *Store) HasReplica(id protocol.TransactionID) bool {
	entry, _ := s.locateReplica(id)
	return entry.State == index.Staged || entry.State == index.Published
}

// Selections of a payload, which are clipped to its length.
var (
	wholePayload = extent{start: 0, end: protocol.MaxChunkBytes}
	noPayload    = extent{start: protocol.MaxChunkBytes, end: protocol.MaxChunkBytes}
)

// loadedRecord is a verified footer with the selected part of its payload.
type loadedRecord struct {
	footer
	entry   index.Entry
	payload *buffer.Buffer
}

func (f *footer) describe() (Description, error) {
	description := Description{Owner: &protocol.Owner{}, Checksum: protocol.ComputeCRC32C(f.blockChecksums)}
	return description, description.Owner.UnmarshalVT(f.encodedOwner)
}

func (s *Store) locateReplica(id protocol.TransactionID) (index.Entry, *segment) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry := s.index.Get(id)
	return entry, s.segments[entry.SegmentID]
}

func (s *Store) readReplica(id protocol.TransactionID, selection extent, mode readMode) (loadedRecord, error) {
	return s.loadReplica(id, func(source *segment, entry index.Entry) (loadedRecord, error) {
		return source.readRecord(entry, selection, mode)
	})
}

// loadReplica takes no lock against reclamation. A record is punched only after the index has stopped naming its
// location, which it never names again, so a read is valid if the location is unchanged afterwards. After an error
// only the result's entry is set.
func (s *Store) loadReplica(
	id protocol.TransactionID, load func(*segment, index.Entry) (loadedRecord, error),
) (loadedRecord, error) {
	defer s.readStalls.beginRead().Add(-1)
	entry, source := s.locateReplica(id)
	for entry.State != index.Absent {
		record, err := load(source, entry)
		readLocation := entry.Location
		if entry, source = s.locateReplica(id); entry.Location == readLocation {
			record.entry = entry
			return record, err
		}
		record.payload.Release()
	}
	return loadedRecord{entry: entry}, protocol.Errorf(protocol.Code_REPLICA_NOT_FOUND, "replica %s does not exist",
		protocol.FormatTransactionID(id))
}

// readRecord makes one disk read if selection reaches the end of the payload, else a second one for the footer.
func (g *segment) readRecord(entry index.Entry, selection extent, mode readMode) (loadedRecord, error) {
	footerOffset := entry.GetFooterOffset()
	start := min(int64(entry.Offset)+selection.start, footerOffset)
	end := min(int64(entry.Offset)+selection.end, footerOffset)
	if end < footerOffset {
		record, err := g.readRecord(entry, noPayload, mode)
		record.payload.Release()
		if err == nil {
			record.payload, err = g.readExtent(extent{start: start, end: end}, mode)
		}
		return record, err
	}
	content, err := g.readExtent(extent{start: start, end: entry.GetEndOffset()}, mode)
	if err != nil {
		return loadedRecord{}, err
	}
	f, err := g.decodeEntryFooter(entry, content.Bytes()[end-start:])
	if err != nil {
		content.Release()
		return loadedRecord{}, err
	}
	content.Trim(0, int(end-start))
	return loadedRecord{footer: f, payload: content}, nil
}

// decodeEntryFooter does not retain encoded.
func (g *segment) decodeEntryFooter(entry index.Entry, encoded []byte) (footer, error) {
	f, err := g.decodeFooter(slices.Clone(encoded), entry.GetFooterOffset())
	if err == nil && f.transactionID != entry.TransactionID {
		err = g.newCorruptionError(entry.GetFooterOffset(),
			"record belongs to transaction "+protocol.FormatTransactionID(f.transactionID))
	}
	return f, err
}

// readVerified reads a whole replica and updates its state. The footer is set, even after an error, if it is intact.
func (s *Store) readVerified(id protocol.TransactionID) (loadedRecord, error) {
	record, err := s.readReplica(id, wholePayload, readUncached)
	s.removeFromReadCache(record.entry) // A reported mismatch may come from a faulty read that was cached.
	if errors.Is(err, ErrReadFailed) {
		// The footer names the owner, so a bad sector elsewhere is repaired without an audit.
		described, footerErr := s.readReplica(id, noPayload, readUncached)
		described.payload.Release()
		if footerErr == nil {
			record.footer = described.footer
		}
	}
	if record.transactionID == 0 {
		s.markUnreadable(record.entry, err)
		return record, err
	}
	if err == nil {
		err = record.verifyPayload(record.payload.Bytes())
	}
	if err != nil || record.entry.State == index.Damaged {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.setDamaged(record.entry, err != nil)
	}
	return record, err
}

// markUnreadable records a replica whose footer is lost. Its owner is unknown, so only an audit can get it repaired.
func (s *Store) markUnreadable(entry index.Entry, cause error) {
	s.mutex.Lock()
	isNew := s.setDamaged(entry, true)
	if isNew {
		s.requestAuditOf(entry.TransactionID)
		s.segments[entry.SegmentID].needsFooterCheck.Store(true)
	}
	s.mutex.Unlock()
	if isNew {
		s.logger.Error("replica is unreadable", "transaction", protocol.FormatTransactionID(entry.TransactionID),
			"error", cause)
	}
}

// setDamaged reports whether it changed the state of the replica that was read at entry. A damaged replica keeps its
// bytes (R7), and becomes staged again if the fault was transient. The caller holds the mutex.
func (s *Store) setDamaged(entry index.Entry, isDamaged bool) bool {
	current := s.index.Get(entry.TransactionID)
	if current.State == index.Absent || current.Location != entry.Location ||
		(current.State == index.Damaged) == isDamaged {
		return false
	}
	if isDamaged {
		current.State = index.Damaged
	} else {
		current.State = index.Staged
		delete(s.auditRequestedIDs, current.TransactionID)
		// The record could not move while it was damaged, so its pages may still hold removed neighbours.
		s.segments[current.SegmentID].garbage.add(time.Now(), getExtent(current))
	}
	s.index.Set(current)
	return true
}
