package protocol

import "slices"

// MaxSkippedRangeCount bounds CellState.SkippedRevisions.
const MaxSkippedRangeCount = 256

// HasSeenRevision reports whether the settings of s are known to follow from those of revision.
func (s *CellState) HasSeenRevision(revision uint64) bool {
	isSkipped := func(r *RevisionRange) bool { return r.First <= revision && revision <= r.Last }
	return revision <= s.SettingsRevision && !slices.ContainsFunc(s.SkippedRevisions, isSkipped)
}

// SkipRevisions returns the SkippedRevisions of settings that continue from those of s at nextRevision. At the limit,
// the revisions between the two oldest ranges count as skipped too.
func (s *CellState) SkipRevisions(nextRevision uint64) []*RevisionRange {
	skipped := &RevisionRange{First: s.SettingsRevision + 1, Last: nextRevision - 1}
	ranges := append(slices.Clone(s.SkippedRevisions), skipped)
	if len(ranges) > MaxSkippedRangeCount {
		ranges[1] = &RevisionRange{First: ranges[0].First, Last: ranges[1].Last}
		return ranges[1:]
	}
	return ranges
}

// IsSameBucket reports whether b and other describe the result of one CreateBucket.
func (b *Bucket) IsSameBucket(other *Bucket) bool {
	return b.CreationRevision == other.CreationRevision && b.CreatedUnixMs == other.CreatedUnixMs
}
