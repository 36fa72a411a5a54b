package chunkstore

import (
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// readCacheKey names a part of the payload at location: all of it, or one stream unit.
type readCacheKey struct {
	location index.Location
	part     extent
}

// getStreamUnit returns the part of the payload that contains payloadOffset, and that a download requests in one read.
func getStreamUnit(entry index.Entry, payloadOffset int64) extent {
	start := payloadOffset - payloadOffset%protocol.StreamUnitBytes
	return extent{start: start, end: min(start+protocol.StreamUnitBytes, int64(entry.PayloadBytes))}
}

// findCachedRecord returns a reference to a part of the payload that contains selection, or a record without payload.
func (s *Store) findCachedRecord(entry index.Entry, selection extent) (record loadedRecord, part extent) {
	if entry.PayloadBytes <= maxSmallPayloadBytes || entry.State == index.Damaged {
		return record, part
	}
	whole := extent{end: int64(entry.PayloadBytes)}
	if unit := getStreamUnit(entry, selection.start); unit != whole && selection.end <= unit.end {
		if record.payload, record.footer = s.readCache.Get(readCacheKey{entry.Location, unit}); record.payload != nil {
			return record, unit
		}
	}
	key := readCacheKey{entry.Location, whole}
	if record.payload, record.footer = s.readCache.Get(key); record.payload != nil {
		return record, whole
	}
	if record.payload, record.footer = s.writeCache.get(entry.TransactionID); record.payload != nil {
		s.readCache.Add(key, record.payload, record.footer)
	}
	return record, whole
}

// removeFromReadCache drops every part of entry's payload.
func (s *Store) removeFromReadCache(entry index.Entry) {
	payloadBytes := int64(entry.PayloadBytes)
	s.readCache.Remove(readCacheKey{entry.Location, extent{end: payloadBytes}})
	if payloadBytes > protocol.StreamUnitBytes {
		for offset := int64(0); offset < payloadBytes; offset += protocol.StreamUnitBytes {
			s.readCache.Remove(readCacheKey{entry.Location, getStreamUnit(entry, offset)})
		}
	}
}
