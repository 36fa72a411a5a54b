package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

// Small records share pages, and nothing is written in place, because a torn write would damage the neighbours. To
// erase a part of a page, its live records are moved and the page is punched. A moved record leaves its bytes on its
// other page, so the whole chain moves: all records that are connected through shared pages.
const (
	// sharedPageDelay lets one move serve all removals from a chain within that time.
	sharedPageDelay = 10 * time.Minute
	// maxSmallRecordsPerScan bounds the memory of one scan to 24 MiB, unless a single segment has more.
	maxSmallRecordsPerScan = 1 << 20
	maxPaddingReadBytes    = 256 << 10
)

// chain is a maximal sequence of live records in which each shares a page with the next.
type chain []index.Entry

// splitIntoChains sorts entries, which belong to one segment.
func splitIntoChains(entries []index.Entry) (chains []chain) {
	slices.SortFunc(entries, func(left, right index.Entry) int { return cmp.Compare(left.Offset, right.Offset) })
	for start, end := 0, 1; start < len(entries); end++ {
		if end == len(entries) || roundDownToPage(int64(entries[end].Offset)) >= entries[end-1].GetEndOffset() {
			chains, start = append(chains, entries[start:end]), end
		}
	}
	return chains
}

func (c chain) getPages() extent {
	return extent{start: roundDownToPage(int64(c[0].Offset)), end: roundUpToPage(c[len(c)-1].GetEndOffset())}
}

// getPadding returns the rest of the last page, which holds zeros unless a record was removed from it.
func (c chain) getPadding() extent {
	return extent{start: c[len(c)-1].GetEndOffset(), end: c.getPages().end}
}

// hasGap reports whether a record has been removed before or between those of c.
func (c chain) hasGap() bool {
	expectedOffset := c.getPages().start
	for _, entry := range c {
		if int64(entry.Offset) != expectedOffset {
			return true
		}
		expectedOffset = entry.GetEndOffset()
	}
	return false
}

// vacateDirtyPages moves up to about budgetBytes of chains that share pages with removed records. A segment stays dirty
// until a later call finds no such chain. A damaged record cannot move, so its pages stay until it is removed.
func (s *Store) vacateDirtyPages(ctx context.Context, budgetBytes int64) (movedBytes int64, hasMore bool, err error) {
	targets, hasMore := s.selectDirtySegments()
	if len(targets) == 0 {
		return 0, false, nil
	}
	smallEntries := make([][]index.Entry, len(targets))
	for targetIndex, entry := range s.iterateSegmentEntries(targets) {
		if entry.PayloadBytes <= maxSmallPayloadBytes {
			smallEntries[targetIndex] = append(smallEntries[targetIndex], entry)
		}
	}
	var entries []index.Entry
	for targetIndex, target := range targets {
		var dirtyPages []extent
		for _, dirty := range target.findDirtyChains(splitIntoChains(smallEntries[targetIndex])) {
			pages := dirty.getPages()
			movable := slices.DeleteFunc(dirty, func(entry index.Entry) bool { return entry.State == index.Damaged })
			if len(movable) > 0 {
				entries, dirtyPages = append(entries, movable...), append(dirtyPages, pages)
			}
		}
		s.mutex.Lock()
		target.dirty.extents = dirtyPages
		s.mutex.Unlock()
	}
	count := countEntriesWithin(entries, budgetBytes)
	movedBytes, err = s.moveRecords(ctx, entries[:count])
	return movedBytes, hasMore || count < len(entries), err
}

// selectDirtySegments returns the segments for one scan, those with the oldest removals first.
func (s *Store) selectDirtySegments() (targets []*segment, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.segments {
		if target.dirty.isEmpty() && !target.shared.isEmpty() &&
			time.Since(target.shared.startTime) >= sharedPageDelay {
			target.dirty, target.shared = target.shared, backlog{}
		}
	}
	targets = s.listSegments(func(g *segment) bool { return !g.dirty.isEmpty() })
	slices.SortStableFunc(targets, func(left, right *segment) int {
		return left.dirty.startTime.Compare(right.dirty.startTime)
	})
	recordCount := 0
	for count, target := range targets {
		if recordCount += target.smallRecordCount; count > 0 && recordCount > maxSmallRecordsPerScan {
			return targets[:count], true
		}
	}
	return targets, false
}

// findDirtyChains returns those of chains that touch the dirty backlog and share a page with a removed record.
func (g *segment) findDirtyChains(chains []chain) (dirty []chain) {
	candidatePages := newPageSet(g.dirty.extents)
	var padded []chain
	for _, candidate := range chains {
		switch padding := candidate.getPadding(); {
		case !candidatePages.intersects(candidate.getPages()):
		case candidate.hasGap():
			dirty = append(dirty, candidate)
		case padding.start < padding.end:
			padded = append(padded, candidate)
		}
	}
	for len(padded) > 0 {
		window, count := padded[0].getPadding(), 1
		for ; count < len(padded) && padded[count].getPadding().end-window.start <= maxPaddingReadBytes; count++ {
			window.end = padded[count].getPadding().end
		}
		content, err := g.readExtent(window, readCached)
		for _, candidate := range padded[:count] {
			padding := candidate.getPadding()
			if err != nil || hasNonZeroByte(content.Bytes()[padding.start-window.start:padding.end-window.start]) {
				dirty = append(dirty, candidate)
			}
		}
		content.Release()
		padded = padded[count:]
	}
	return dirty
}

func hasNonZeroByte(content []byte) bool {
	return slices.ContainsFunc(content, func(value byte) bool { return value != 0 })
}
