package metadata

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// errCycleComplete ends a job that has seen every chunk.
var errCycleComplete = errors.New("scan cycle is complete")

// ScanJob is the interest of one caller in the chunks. Select and Visit are never called concurrently.
type ScanJob struct {
	// VolumeID, if not 0, takes the place of Select: it selects the chunks with a replica on that volume, at a cost per
	// row that does not grow with the number of such jobs.
	VolumeID protocol.VolumeID
	// MaxConversionIndex, if not 0, takes the place of Select too: it selects the stripes that still have former
	// replicas, and whose conversion has at most this log index.
	MaxConversionIndex uint64
	// Select is called once for each chunk, also for those of removed uploads. It must not block.
	Select func(placement.ChunkVolumes) bool
	// Visit is called for each selected chunk, unless its upload has been removed. It may block, which delays every
	// job of the scanner. It may retain its arguments but not modify them. The owner has bucket and key set.
	Visit func(*protocol.Owner, *protocol.Chunk) error

	// Checkpoint, if not nil, returns once the effects of all earlier visits have applied. It may be called
	// concurrently with them, and after the end of the job.
	Checkpoint func() (counts []uint64, err error)
	// Name, if not empty, lets the job continue the cycle of its predecessor in Resume. OnResume, if not nil, then
	// receives the counts of that job's checkpoint before the first row.
	Name     string
	OnResume func(counts []uint64)
}

// Scanner reads the chunks in key order, cycle after cycle, for any number of jobs at once. A job joins at the cursor
// and ends one cycle later, and a cancelled job leaves the cursor where it is, so nothing makes the scan start over.
// It uses one goroutine, which exists only while it has a job.
type Scanner struct {
	store *Store

	mutex sync.Mutex
	// cursor is the start of the first page that has not been visited. Positions are replaced, never modified.
	cursor    *protocol.ScanPosition
	jobs      []*runningJob
	isRunning bool
	// finishingCount is the number of jobs that have seen every chunk and wait for their last checkpoint.
	finishingCount int
	// resumableJobs is valid until the next page is read, which waits for them until resumeDeadline.
	resumableJobs  []*protocol.ScanJobProgress
	resumeDeadline time.Time
}

type runningJob struct {
	ScanJob
	ctx context.Context
	// cancel takes the job's failure, or errCycleComplete.
	cancel context.CancelCauseFunc
	// end is nil before the first page. It requires the scanner's mutex.
	end         *protocol.ScanPosition
	isFinishing bool
	pages       sync.WaitGroup
}

func comparePositions(left, right *protocol.ScanPosition) int {
	return cmp.Or(cmp.Compare(left.Cycle, right.Cycle), bytes.Compare(left.Key, right.Key))
}

// NewScanner returns a scanner whose cursor is at the first key.
func (s *Store) NewScanner() *Scanner {
	return &Scanner{store: s, cursor: &protocol.ScanPosition{}}
}

// RunCycle passes every chunk to job, and returns the first error. It calls neither Select nor Visit afterwards.
//
// It uses no snapshot: job sees once every chunk that exists from the call to its return, in some state that the row
// had in between. A resumed job sees only those that its predecessor had not. A job with a name ends with a call of
// its Checkpoint.
func (s *Scanner) RunCycle(ctx context.Context, job ScanJob) error {
	defer s.store.logScan(time.Now())
	running := &runningJob{ScanJob: job}
	running.ctx, running.cancel = context.WithCancelCause(ctx)
	defer running.cancel(nil)
	s.addJob(running)
	defer s.finishJob(running)
	<-running.ctx.Done()
	s.removeJob(running)
	running.pages.Wait()
	if err := context.Cause(running.ctx); !errors.Is(err, errCycleComplete) {
		return err
	}
	if job.Name == "" || job.Checkpoint == nil {
		return nil
	}
	_, err := job.Checkpoint()
	return err
}

func (s *Scanner) finishJob(job *runningJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if job.isFinishing {
		s.finishingCount--
	}
}

func (s *Scanner) addJob(job *runningJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeJob(job)
	if s.jobs = append(s.jobs, job); !s.isRunning {
		s.isRunning = true
		go s.run()
	}
}

func (s *Scanner) removeJob(job *runningJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobs = slices.DeleteFunc(s.jobs, func(other *runningJob) bool { return other == job })
}

// run holds the mutex except while it waits, reads or visits.
func (s *Scanner) run() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.jobs) > 0 {
		if !s.waitForResumableJobs() {
			s.scanPage()
		}
		s.jobs = slices.DeleteFunc(s.jobs, func(job *runningJob) bool { return job.ctx.Err() != nil })
	}
	s.isRunning = false
}

func (s *Scanner) scanPage() {
	jobs, start := slices.Clone(s.jobs), s.cursor
	limit := &protocol.ScanPosition{Cycle: start.Cycle + 1}
	for _, job := range jobs {
		if job.end == nil {
			job.end = &protocol.ScanPosition{Cycle: start.Cycle + 1, Key: start.Key}
		}
		if comparePositions(job.end, limit) < 0 {
			limit = job.end
		}
		job.pages.Add(1)
		defer job.pages.Done()
	}

	s.mutex.Unlock()
	nextKey, err := s.store.servePage(keyRange{start.Key, limit.Key}, jobs)
	s.mutex.Lock()

	if s.cursor != start {
		return // Resume has moved it, and ended the jobs.
	}
	if err == nil && nextKey == nil {
		s.cursor = limit
	} else if err == nil {
		s.cursor = &protocol.ScanPosition{Cycle: start.Cycle, Key: nextKey}
	}
	for _, job := range jobs {
		if err != nil || comparePositions(job.end, s.cursor) <= 0 {
			job.cancel(cmp.Or(err, errCycleComplete))
			job.isFinishing = true
			s.finishingCount++
		}
	}
}
