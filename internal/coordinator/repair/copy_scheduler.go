package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

// minPassDuration is how long a pass runs before another job may interrupt it, so that a volume whose state changes
// all the time cannot starve the work on the others.
const minPassDuration = 10 * time.Second

// minDurationBeforeRetry is the same for a job that only repeats a failed pass, which it may have to do for ever.
const minDurationBeforeRetry = 5 * time.Minute

// copyWork is what a copyJob has to do at one moment.
type copyWork struct {
	// volumeIDs holds the volumes whose replicas must move. It is nil for a job that concerns all volumes.
	volumeIDs volumeSet
	// backlog is 0 if there is nothing to do.
	backlog uint64
}

// copyJob is one reason to move replicas that only a scan can find.
type copyJob struct {
	findWork func() copyWork
	// runPass runs one cycle of the scan. The result of getWork follows the cluster, so no change restarts a pass.
	runPass func(ctx context.Context, getWork func() *copyWork) (repeatsAtOnce bool)

	retry backoff
	// scannedIDs holds the volumes that the job had at the start of its last uninterrupted pass, or when it last had
	// no backlog.
	scannedIDs volumeSet
}

// hasNewVolume reports whether work includes a volume that no pass has covered. No backoff delays such work.
func (j *copyJob) hasNewVolume(work copyWork) bool {
	return work.backlog > 0 && !isSubset(work.volumeIDs, j.scannedIDs)
}

// mayInterrupt reports whether j takes precedence over a less urgent pass that has run for passDuration. That pass can
// take days, so a retry does not wait for its end.
func (j *copyJob) mayInterrupt(passDuration time.Duration) bool {
	work := j.findWork()
	isRetryDue := passDuration >= max(minDurationBeforeRetry, repeatedScanDutyCycle.ComputePause(j.retry.passDuration))
	return j.hasNewVolume(work) || work.backlog > 0 && isRetryDue
}

// superviseCopies copies at the logged rate, with a new throttle after each change of it.
func (m *Manager) superviseCopies(ctx context.Context) {
	for ctx.Err() == nil {
		m.copyUntilSettingsChange(ctx, (*copier).listCopyJobs)
	}
}

func (m *Manager) copyUntilSettingsChange(ctx context.Context, listJobs func(*copier) []*copyJob) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	store := m.config.Store
	bytesPerSecond := getVolumeBytesPerSecond(store.GetRepairSettings())
	limits := newThrottle(bytesPerSecond, store.GetPacer().GetSlowdown,
		func() float64 { return m.config.Liveness.GetSnapshot().MedianSlowdown })
	c := &copier{Manager: m, throttle: limits}
	m.sharedThrottle.Store(&sharedThrottle{limits, ctx})
	cancelIfOutdated := func() {
		if getVolumeBytesPerSecond(store.GetRepairSettings()) != bytesPerSecond {
			cancel()
		}
	}
	// A drain that directly follows a change of the rate must not begin at the previous rate.
	jobs := listJobs(c)
	for _, job := range jobs {
		runPass := job.runPass
		job.runPass = func(ctx context.Context, getWork func() *copyWork) bool {
			cancelIfOutdated()
			return ctx.Err() == nil && runPass(ctx, getWork)
		}
	}
	var passes sync.WaitGroup
	passes.Go(func() { m.runCopyJobs(ctx, jobs) })
	passes.Go(func() { m.repeatPass(ctx, store.CountDamaged, c.runDamagePass) })
	async.RunPeriodically(ctx, pollInterval, cancelIfOutdated)
	passes.Wait()
}

// runCopyJobs runs one pass at a time, of the first of jobs that has work and is not backing off.
func (m *Manager) runCopyJobs(ctx context.Context, jobs []*copyJob) {
	hasNewWork := func(job *copyJob) bool { return job.hasNewVolume(job.findWork()) }
	async.RunPeriodically(ctx, pollInterval, func() {
		firstSkippedIndex := 0
		for index, job := range jobs {
			work := job.findWork()
			inputs := passInputs{healthVersion: m.config.Liveness.GetSnapshot().HealthVersion, backlog: work.backlog}
			if work.backlog == 0 {
				job.retry, job.scannedIDs = backoff{}, work.volumeIDs
			} else if job.hasNewVolume(work) || job.retry.allowsPass(inputs) {
				// A volume may have been lost since the more urgent jobs were skipped. Those before this round's last pass
				// are not checked again, because they could then starve job.
				if slices.ContainsFunc(jobs[firstSkippedIndex:index], hasNewWork) {
					return
				}
				firstSkippedIndex = index + 1
				// The next job gets its chance in this round, because the backoff of this one can be very short.
				if repeatsAtOnce := job.runInterruptiblePass(ctx, work, inputs, jobs[:index]); repeatsAtOnce {
					return
				}
			}
		}
	})
}

// runInterruptiblePass ends the pass early if its work is gone, or if one of moreUrgentJobs may interrupt it.
func (j *copyJob) runInterruptiblePass(
	ctx context.Context, work copyWork, inputs passInputs, moreUrgentJobs []*copyJob,
) (repeatsAtOnce bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var currentWork atomic.Pointer[copyWork]
	currentWork.Store(&work)
	startTime := time.Now()
	stopWatching := async.StartPeriodic(ctx, pollInterval, func(context.Context) {
		current := j.findWork()
		currentWork.Store(&current)
		isPreempting := func(other *copyJob) bool { return other.mayInterrupt(time.Since(startTime)) }
		if time.Since(startTime) >= minPassDuration &&
			(current.backlog == 0 || slices.ContainsFunc(moreUrgentJobs, isPreempting)) {
			cancel()
		}
	})
	repeatsAtOnce = j.runPass(ctx, currentWork.Load)
	stopWatching()
	if ctx.Err() != nil {
		return true
	}
	if j.scannedIDs = work.volumeIDs; repeatsAtOnce {
		j.retry = backoff{}
	} else {
		j.retry.recordFailure(inputs, time.Since(startTime))
	}
	return repeatsAtOnce
}
