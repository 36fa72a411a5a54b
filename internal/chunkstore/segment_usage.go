package chunkstore

import (
	"iter"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

// segmentUsage describes the live records of a segment. Computing it from the index, instead of maintaining reference
// counts for shared pages, costs no memory between passes and cannot drift.
type segmentUsage struct {
	segment *segment
	// wasActive and garbage are as of scanTime, which precedes the scan.
	scanTime  time.Time
	wasActive bool
	garbage   backlog
	livePages pageSet
	// movableBytes counts the undamaged records, and pinnedBytes the pages of damaged ones and of unscanned extents.
	movableBytes, pinnedBytes int64
	// maxPaddingBytes bounds the padding that copies of the undamaged records would get.
	maxPaddingBytes  int64
	smallRecordCount int
}

func (s *Store) computeSegmentUsages(targets []*segment) []*segmentUsage {
	usages := make([]*segmentUsage, len(targets))
	s.mutex.RLock()
	for targetIndex, target := range targets {
		pinnedPages := newPageSet(target.unscanned)
		usages[targetIndex] = &segmentUsage{
			segment: target, scanTime: time.Now(), wasActive: target.isActive.Load(), garbage: target.garbage,
			livePages: pinnedPages, pinnedBytes: pinnedPages.countBytes(),
		}
	}
	s.mutex.RUnlock()

	// The scan may miss records that are appended meanwhile, but those share no page with earlier garbage.
	for targetIndex, entry := range s.iterateSegmentEntries(targets) {
		usage, record := usages[targetIndex], getExtent(entry)
		usage.livePages.addExtent(record)
		if entry.State == index.Damaged {
			usage.pinnedBytes += roundUpToPage(record.end) - roundDownToPage(record.start)
		} else {
			usage.movableBytes += entry.GetRecordBytes()
			usage.maxPaddingBytes += computeMaxPadding(entry)
		}
		if entry.PayloadBytes <= maxSmallPayloadBytes {
			usage.smallRecordCount++
		}
	}
	return usages
}

// computeMaxPadding returns the most padding that a batch adds for entry's record, apart from that of its last page.
func computeMaxPadding(entry index.Entry) int64 {
	recordBytes := entry.GetRecordBytes()
	if entry.PayloadBytes <= maxSmallPayloadBytes {
		return recordBytes / chainPaddingDivisor
	}
	return roundUpToPage(recordBytes) - recordBytes
}

// iterateSegmentEntries scans the whole index, and yields each entry in one of targets with the index of that target.
func (s *Store) iterateSegmentEntries(targets []*segment) iter.Seq2[int, index.Entry] {
	indexesByID := make(map[uint32]int, len(targets))
	for targetIndex, target := range targets {
		indexesByID[target.segmentID] = targetIndex
	}
	return func(yield func(int, index.Entry) bool) {
		// Consecutive replicas nearly always share a segment, which saves most map lookups. No segment has ID 0.
		currentID, targetIndex, isTarget := uint32(0), 0, false
		for entry := range s.IterateReplicas(0) {
			if entry.SegmentID != currentID {
				currentID = entry.SegmentID
				targetIndex, isTarget = indexesByID[currentID]
			}
			if isTarget && !yield(targetIndex, entry) {
				return
			}
		}
	}
}
