package expiry

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata"
)

// schedule decides which scan reads the next page. The running scans take turns, but every second page goes to the
// most recently changed rules that have yet to finish a cycle. A new rule therefore does not wait for other buckets.
type schedule struct {
	// buckets holds the buckets that have rules, by name.
	buckets map[string]bucketScans
	// queue holds every running scan, and some whose cycle has ended.
	queue []*scan
	// changed holds the scans that have not finished a cycle with their present rules, in ascending revision.
	changed []*scan
	// prefersChanged alternates with each page.
	prefersChanged bool
}

// bucketScans holds the scans that one revision of a bucket's rules needs.
type bucketScans struct {
	revision uint64
	scans    []*scan
}

func newSchedule() schedule {
	return schedule{buckets: map[string]bucketScans{}}
}

// updateBuckets calls listScans for each bucket whose entry in revisions has changed, and forgets those without one.
func (s *schedule) updateBuckets(
	revisions map[string]uint64, listScans func(bucketName string) ([]*metadata.LifecycleScan, error),
) error {
	var changedNames []string
	for name, revision := range revisions {
		if s.buckets[name].revision != revision {
			changedNames = append(changedNames, name)
		}
	}
	slices.SortFunc(changedNames, func(left, right string) int { return cmp.Compare(revisions[left], revisions[right]) })
	for name := range s.buckets {
		if revisions[name] == 0 {
			s.replaceScans(name, 0, nil)
			delete(s.buckets, name)
		}
	}
	for _, name := range changedNames {
		definitions, err := listScans(name)
		if err != nil {
			return err
		}
		s.replaceScans(name, revisions[name], definitions)
	}
	s.changed = slices.DeleteFunc(s.changed, func(entry *scan) bool { return entry.isObsolete })
	return nil
}

// replaceScans keeps the unlogged progress of each running scan that definitions still include.
func (s *schedule) replaceScans(bucketName string, revision uint64, definitions []*metadata.LifecycleScan) {
	running := map[string]*scan{}
	for _, previous := range s.buckets[bucketName].scans {
		if previous.isRunning {
			running[string(previous.ID)] = previous
		}
		previous.isRunning, previous.isObsolete = false, true
	}
	bucket := bucketScans{revision: revision}
	for _, definition := range definitions {
		next := &scan{LifecycleScan: definition}
		if previous := running[string(definition.ID)]; previous != nil {
			next.Progress, next.progressTime, next.isRunning = previous.Progress, previous.progressTime, true
		}
		if next.needsFirstCycle() {
			s.changed = append(s.changed, next)
		}
		bucket.scans = append(bucket.scans, next)
	}
	s.buckets[bucketName] = bucket
}

// beginDueCycles must be called between updateBuckets and selectScan.
func (s *schedule) beginDueCycles(nowUnixMillis int64) {
	for _, bucket := range s.buckets {
		for _, candidate := range bucket.scans {
			if (candidate.isRunning || candidate.beginCycleIfDue(nowUnixMillis)) && !candidate.isQueued {
				s.queue, candidate.isQueued = append(s.queue, candidate), true
			}
		}
	}
}

// selectScan returns nil if no scan is running.
func (s *schedule) selectScan() *scan {
	if s.prefersChanged = !s.prefersChanged; s.prefersChanged {
		if selected := s.selectChangedScan(); selected != nil {
			return selected
		}
	}
	for len(s.queue) > 0 {
		selected := s.queue[0]
		if s.queue, selected.isQueued = s.queue[1:], selected.isRunning; selected.isRunning {
			s.queue = append(s.queue, selected)
			return selected
		}
	}
	return nil
}

// selectChangedScan skips a scan that has ended a cycle of its previous rules and has yet to begin the next.
func (s *schedule) selectChangedScan() *scan {
	for index, candidate := range slices.Backward(s.changed) {
		if candidate.isRunning {
			return candidate
		}
		if !candidate.needsFirstCycle() {
			s.changed = slices.Delete(s.changed, index, index+1)
		}
	}
	return nil
}
