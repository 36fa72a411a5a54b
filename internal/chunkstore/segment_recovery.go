package chunkstore

import (
	"slices"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

// maxSegmentOffset exceeds the size of every segment.
const maxSegmentOffset = 1 << 32

// scannedRecord is a record that recovery has found in a segment.
type scannedRecord struct {
	entry                     index.Entry
	sequence, durableSequence uint64
	// hasReadError means that the payload may be intact although the entry is damaged.
	hasReadError bool
}

func findDurableSequence(records []scannedRecord) (durableSequence uint64) {
	for _, record := range records {
		durableSequence = max(durableSequence, record.durableSequence)
	}
	return durableSequence
}

// recoverRecords returns the records of target from startOffset on, as staged or damaged, and makes them durable.
func (s *Store) recoverRecords(target *segment, startOffset int64, isLastSegment bool) ([]scannedRecord, error) {
	target.markAllAsGarbage()
	var records []scannedRecord
	reader, scanned := tolerantReader{file: target.file}, extent{start: startOffset, end: target.size.Load()}
	err := reader.scanRecords(target.footerCodec, scanned, func(entry index.Entry, f *footer, isIntact bool) {
		if !isIntact {
			entry.State = index.Damaged
		}
		records = append(records, scannedRecord{
			entry: entry, sequence: f.sequence, durableSequence: f.durableSequence,
			hasReadError: reader.unreadablePages.intersects(getExtent(entry)),
		})
	})
	if err != nil {
		return nil, err
	}
	target.unscanned = findUnscannedExtents(reader.unreadablePages, records, scanned)
	if target.link == nil {
		target.unscanned = []extent{{start: 0, end: maxSegmentOffset}}
	}
	if len(target.unscanned) > 0 {
		s.logger.Error("unreadable pages may hide replicas, so their extents are kept",
			"segment", target.segmentID, "extent_count", len(target.unscanned), "offset", target.unscanned[0].start)
	}
	if !isLastSegment {
		return records, nil
	}
	return records, target.rewriteLastBatch(&reader, records)
}

// findUnscannedExtents returns where a record may lie whose footer is on one of unreadablePages.
func findUnscannedExtents(unreadablePages pageSet, records []scannedRecord, scanned extent) (unscanned []extent) {
	gap := extent{start: scanned.start}
	for nextIndex := 0; nextIndex <= len(records) && len(unreadablePages) > 0; nextIndex++ {
		next := extent{start: scanned.end}
		if nextIndex < len(records) {
			next = getExtent(records[nextIndex].entry)
		}
		if gap.end = next.start; gap.start < gap.end && unreadablePages.intersects(gap) {
			unscanned = append(unscanned, gap)
		}
		gap.start = next.end
	}
	return unscanned
}

// rewriteLastBatch writes and syncs the records that no footer proves durable. Syncing alone would not do: after a
// failed sync the page cache holds them as clean pages that the disk has never received (R11).
func (g *segment) rewriteLastBatch(reader *tolerantReader, records []scannedRecord) error {
	durableSequence := findDurableSequence(records)
	first := slices.IndexFunc(records, func(record scannedRecord) bool { return record.sequence > durableSequence })
	if first < 0 {
		return nil
	}
	start := roundDownToPage(int64(records[first].entry.Offset))
	end := roundUpToPage(records[len(records)-1].entry.GetEndOffset())
	pages := make([]byte, end-start)
	if err := reader.readAt(pages[:min(end, g.size.Load())-start], start); err != nil {
		return err
	}
	for _, readable := range newPageSet([]extent{{start: start, end: end}}).subtract(reader.unreadablePages) {
		if err := g.file.WritePages(readable.start, pages[readable.start-start:readable.end-start]); err != nil {
			return err
		}
	}
	return g.file.Sync()
}
