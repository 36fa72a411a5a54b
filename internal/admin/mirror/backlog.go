package mirror

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// queueCapacity bounds the memory and the state file. Keys that fail keep their slots.
	queueCapacity = 10_000

	// A key that fails is tried again after a quarter of the time for which it has failed, within these bounds.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 10 * time.Second

	// One in unprioritizedInterval visits is taken from any queue, so that none starves.
	unprioritizedInterval = 8
)

// change is a reason to visit a key.
type change struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// Compares is set if the destination may have the content already.
	Compares bool `json:"compares,omitempty"`
	// IsAlsoListed is set if a listing has found the key while it was pending.
	IsAlsoListed bool `json:"also_listed,omitempty"`
	// IsListed selects the queue.
	IsListed bool      `json:"listed,omitempty"`
	Since    time.Time `json:"since"`
}

// needsContent is false if only the tags have changed since the destination was known to have the content.
func (c change) needsContent() bool {
	return !c.Compares || c.IsListed || c.IsAlsoListed
}

// task holds the changes of one key. Its fields are guarded by backlog.mutex.
type task struct {
	change
	// laterSince is the time of the first change since the last visit began, or zero.
	laterSince time.Time
	// laterCompares is the Compares of those changes.
	laterCompares bool
	// err is the result of the last visit. The first of the failed ones ended at failingSince, and the last at
	// failureTime.
	err                       error
	failingSince, failureTime time.Time
	// visitTime is the start of the last visit, which is in progress if isRunning.
	visitTime time.Time
	isRunning bool
	// timeoutCount is the number of visits that have stalled. Only the worker that has taken the task uses it.
	timeoutCount int
}

// taskQueue is a bounded queue of tasks. A task holds a slot until it has succeeded.
type taskQueue struct {
	slots chan struct{}
	ready chan *task
}

func newTaskQueue() taskQueue {
	return taskQueue{make(chan struct{}, queueCapacity), make(chan *task, queueCapacity)}
}

// backlog is the state while the mirror runs. Events overtake the keys of a listing, and both overtake retries.
type backlog struct {
	events, listed taskQueue
	retries        chan *task
	takeCount      atomic.Uint64

	mutex sync.Mutex
	// position has no Pending.
	position state
	tasks    map[string]*task
	// successTime is the end of the last successful visit.
	successTime time.Time
}

func newBacklog(initial *state) (*backlog, error) {
	b := &backlog{events: newTaskQueue(), listed: newTaskQueue(), position: *initial, tasks: map[string]*task{}}
	b.position.Pending, b.retries = nil, make(chan *task, 2*queueCapacity)
	for _, pending := range initial.Pending {
		if !async.TrySend(b.getQueue(pending).slots, struct{}{}) {
			return nil, fmt.Errorf("over %d keys are pending", queueCapacity)
		}
		b.insert(pending)
	}
	return b, nil
}

func (b *backlog) getQueue(c change) taskQueue {
	if c.IsListed {
		return b.listed
	}
	return b.events
}

// add waits while the queue of c is full.
func (b *backlog) add(ctx context.Context, c change) error {
	select {
	case b.getQueue(c).slots <- struct{}{}:
		b.insert(c)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// insert takes over a slot in the queue of c.
func (b *backlog) insert(c change) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t := b.tasks[c.Key]
	if t == nil {
		b.tasks[c.Key] = &task{change: c}
		b.getQueue(c).ready <- b.tasks[c.Key]
		return
	}
	<-b.getQueue(c).slots
	t.Size, t.Compares, t.IsAlsoListed = c.Size, t.Compares && c.Compares, t.IsAlsoListed || c.IsListed
	if t.laterSince.IsZero() {
		t.laterSince, t.laterCompares = c.Since, true
	}
	t.laterCompares = t.laterCompares && c.Compares
}

// take waits for a task, which the caller must pass to finish, retry or postpone, and returns nil if ctx ends first.
func (b *backlog) take(ctx context.Context) (*task, change) {
	t := b.takeByPriority()
	if t == nil {
		select {
		case t = <-b.events.ready:
		case t = <-b.listed.ready:
		case t = <-b.retries:
		case <-ctx.Done():
			return nil, change{}
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t.laterSince = time.Time{}
	return t, t.change
}

// takeByPriority returns nil if it finds neither an event nor a listed key, and once in every unprioritizedInterval.
func (b *backlog) takeByPriority() *task {
	if b.takeCount.Add(1)%unprioritizedInterval == 0 {
		return nil
	}
	for _, queue := range [...]taskQueue{b.events, b.listed} {
		select {
		case t := <-queue.ready:
			return t
		default:
		}
	}
	return nil
}

func (b *backlog) beginVisit(t *task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t.visitTime, t.isRunning = time.Now(), true
}

// repeatRunningVisits treats each key whose visit is in progress as changed.
func (b *backlog) repeatRunningVisits() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, t := range b.tasks {
		if t.isRunning && t.laterSince.IsZero() {
			t.laterSince, t.laterCompares = b.position.CursorTime, true
		}
	}
}

// finish removes t, or queues it again if its key has changed during the visit.
func (b *backlog) finish(t *task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t.isRunning, b.successTime = false, time.Now()
	if t.laterSince.IsZero() {
		delete(b.tasks, t.Key)
		<-b.getQueue(t.change).slots
		return
	}
	t.Since, t.Compares, t.err = t.laterSince, t.laterCompares, nil
	b.getQueue(t.change).ready <- t
}

// retry queues t again after the delay that it returns.
func (b *backlog) retry(t *task, err error) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if t.err == nil {
		t.failingSince = time.Now()
	}
	t.err, t.failureTime, t.isRunning = err, time.Now(), false
	// A failed write may still take effect, which only a later write prevents.
	t.Compares = t.Compares && !isFailedWrite(err)
	delay := min(max(time.Since(t.failingSince)/4, minRetryDelay), maxRetryDelay)
	time.AfterFunc(delay, func() { b.retries <- t })
	return delay
}

// postpone queues t, which take has returned with c, again after delay.
func (b *backlog) postpone(t *task, c change, delay time.Duration) {
	time.AfterFunc(delay, func() { b.getQueue(c).ready <- t })
}

// updatePosition runs update, which may advance the position past changes that have been added.
func (b *backlog) updatePosition(update func(*state)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.position)
}

func (b *backlog) getPosition() state {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.position
}

// getState also clears ReliesOnVersions once every listed key has been visited.
func (b *backlog) getState() *state {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pending, isListing := make([]change, 0, len(b.tasks)), b.position.isListing()
	for _, t := range b.tasks {
		pending, isListing = append(pending, t.change), isListing || t.IsListed || t.IsAlsoListed
	}
	b.position.ReliesOnVersions = b.position.ReliesOnVersions && isListing
	current := b.position
	current.Pending = pending
	return &current
}

func (b *backlog) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.tasks) == 0
}

// findLastingFailure returns an error if there are tasks and all of them have failed for duration. A visit can take
// longer, so it waits for those that began within that time, and for one visit of each key after the last success.
func (b *backlog) findLastingFailure(duration time.Duration) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var example *task
	for _, t := range b.tasks {
		if t.err == nil || time.Since(t.failingSince) < duration || !t.failureTime.After(b.successTime) {
			return nil
		}
		if example == nil || t.failingSince.After(example.failingSince) {
			example = t
		}
	}
	for _, t := range b.tasks {
		if t.isRunning && t.visitTime.Sub(example.failingSince) < duration {
			return nil
		}
	}
	if example == nil {
		return nil
	}
	return fmt.Errorf("%d keys could not be mirrored, such as %q: %w", len(b.tasks), example.Key, example.err)
}
