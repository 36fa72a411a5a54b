package metadata

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ScanJob is the interest of one caller in the chunks. Its functions are called from several goroutines.
type ScanJob struct {
	// Select is called once for each chunk, also for those of removed uploads. It must not block.
	Select func(placement.ChunkVolumes) bool
	// Visit is called for each selected chunk, unless its upload has been removed. It may block, which delays every
	// job of the scanner, and it may retain its arguments. The owner has bucket and key set.
	Visit func(*protocol.Owner, *protocol.Chunk) error
}

// Scanner reads the chunks in a cycle for any number of jobs at once. A job joins at the cursors and ends one cycle
// later, and a cancelled job leaves the cursors where they are, so no caller makes the scan start over.
type Scanner struct {
	store       *Store
	parallelism int

	mutex  sync.Mutex
	ranges []*scanRange
	// nextRangeIndex is where a free worker starts to look for a range with members.
	nextRangeIndex int
	workerCount    int
}

// scanRange is the part of the keys that one worker reads at a time.
type scanRange struct {
	bounds keyRange
	// cursor is the start of the next page that will be read.
	cursor  schema.Key
	members []*rangeMember
	isBusy  bool
}

// rangeMember is a job that needs rows of a range. It has seen all of them when the cursor returns to joinKey.
type rangeMember struct {
	job *runningJob
	// joinKey is nil before the first page.
	joinKey schema.Key
}

type runningJob struct {
	ScanJob
	ctx context.Context
	// end cancels ctx with the job's failure, or with errCycleComplete.
	end context.CancelCauseFunc
	// remainingRangeCount requires the scanner's mutex.
	remainingRangeCount int
	pages               sync.WaitGroup
}

// NewScanner returns a scanner that reads with up to parallelism goroutines, which exist only while it has a job.
func (s *Store) NewScanner(parallelism int) *Scanner {
	return &Scanner{store: s, parallelism: max(parallelism, 1)}
}

// RunCycle passes every chunk to job, and returns the first error. It calls no function of job after it has returned.
//
// It uses no snapshot: job sees once every chunk that exists from the call to its return, in some state that the row
// had in between. It slows down while Apply is congested.
func (s *Scanner) RunCycle(ctx context.Context, job ScanJob) error {
	defer s.store.logScan(time.Now())
	running := &runningJob{ScanJob: job}
	running.ctx, running.end = context.WithCancelCause(ctx)
	defer running.end(nil)
	if err := s.addJob(running); err != nil {
		return err
	}
	<-running.ctx.Done()
	s.removeJob(running)
	running.pages.Wait()
	if err := context.Cause(running.ctx); err != errCycleComplete { //nolint:errorlint // It is never wrapped.
		return err
	}
	return nil
}

func (s *Scanner) addJob(job *runningJob) error {
	bounds, err := readStore(s.store, func(d *database, _ *reader) ([]keyRange, error) {
		return d.splitOwnerTables(s.parallelism * rangesPerWorker)
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// New ranges lose the cursors, so they are adopted only once the store has outgrown the old ones.
	if s.workerCount == 0 && len(bounds) >= 2*len(s.ranges) {
		s.ranges, s.nextRangeIndex = nil, 0
		for _, rangeBounds := range bounds {
			s.ranges = append(s.ranges, &scanRange{bounds: rangeBounds, cursor: rangeBounds.start})
		}
	}
	job.remainingRangeCount = len(s.ranges)
	for _, target := range s.ranges {
		target.members = append(target.members, &rangeMember{job: job})
	}
	for ; s.workerCount < s.parallelism; s.workerCount++ {
		go s.runWorker()
	}
	return nil
}

func (s *Scanner) removeJob(job *runningJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.ranges {
		target.members = slices.DeleteFunc(target.members, func(member *rangeMember) bool { return member.job == job })
	}
}

// runWorker holds the mutex except while it reads and visits a page.
func (s *Scanner) runWorker() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for target := s.findFreeRange(); target != nil; target = s.findFreeRange() {
		target.isBusy = true
		for hasWrapped := false; !hasWrapped && len(target.members) > 0; {
			s.scanPage(target)
			hasWrapped = bytes.Equal(target.cursor, target.bounds.start)
		}
		target.isBusy = false
	}
	s.workerCount--
}

// findFreeRange returns the next range in the cycle that has members and no worker, or nil.
func (s *Scanner) findFreeRange() *scanRange {
	for offset := range s.ranges {
		index := (s.nextRangeIndex + offset) % len(s.ranges)
		if target := s.ranges[index]; !target.isBusy && len(target.members) > 0 {
			s.nextRangeIndex = index + 1
			return target
		}
	}
	return nil
}

// scanPage serves the next page of target to its members. It releases the mutex meanwhile.
func (s *Scanner) scanPage(target *scanRange) {
	members, bounds := slices.Clone(target.members), keyRange{target.cursor, target.bounds.end}
	jobs := make([]*runningJob, len(members))
	for index, member := range members {
		if member.joinKey == nil {
			member.joinKey = target.cursor
		} else if bytes.Compare(bounds.start, member.joinKey) < 0 && bytes.Compare(member.joinKey, bounds.end) < 0 {
			bounds.end = member.joinKey
		}
		jobs[index] = member.job
		member.job.pages.Add(1)
		defer member.job.pages.Done()
	}

	s.mutex.Unlock()
	nextKey := s.store.servePage(bounds, jobs)
	s.mutex.Lock()

	if target.cursor = nextKey; bytes.Equal(nextKey, target.bounds.end) {
		target.cursor = target.bounds.start
	}
	target.members = slices.DeleteFunc(target.members, func(member *rangeMember) bool {
		if !bytes.Equal(member.joinKey, target.cursor) {
			return member.job.ctx.Err() != nil
		}
		if member.job.remainingRangeCount--; member.job.remainingRangeCount == 0 {
			member.job.end(errCycleComplete)
		}
		return true
	})
}
