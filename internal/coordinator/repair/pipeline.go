package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// pipelineDepth is the number of chunks that one pass moves at a time. It sustains 34,000 copies per second at 240
	// ms per copy, and it bounds memory, because a scan waits while the pipeline is full.
	pipelineDepth = 8192
	// A batch of copies to one volume starts when its cost reaches fullBatchCostBytes, or after maxBatchDelay.
	fullBatchCostBytes = 32 * minCopyCostBytes
	maxBatchDelay      = 250 * time.Millisecond
)

// copier moves replicas at one rate.
type copier struct {
	*Manager
	throttle *throttle
}

// passResult counts the chunks of one pass.
type passResult struct {
	movedCount, failedCount uint64
	// isComplete means that the pass saw every chunk and left none that needs a move.
	hasSeenAllChunks, isComplete bool
}

// chunkTask is a chunk in the pipeline. Its replicas are copied one at a time.
type chunkTask struct {
	owner  *protocol.Owner
	chunk  *protocol.Chunk
	plan   planner
	finish func()
	// moves is the result of plan for chunk and volumes.
	volumes *liveness.Snapshot
	moves   []move
	// failedIDs holds the destinations on which the next copy has failed, the last one with copyErr.
	failedIDs []protocol.VolumeID
	copyErr   error
	// isLastResort means that the destination was selected although it was suspected.
	isLastResort bool
	// suspicionScope applies to the suspicions that the next copy observes and causes.
	suspicionScope suspicionScope
}

// copyBatch holds copies to one volume. copies[i] performs a move of tasks[i].
type copyBatch struct {
	destinationID protocol.VolumeID
	tasks         []chunkTask
	copies        []txn.Copy
	costBytes     int
	// sealed is closed when the batch takes no further copy.
	sealed chan struct{}
}

// pipeline groups the copies of one pass by destination.
type pipeline struct {
	*copier
	reason  string
	slots   *semaphore.Weighted
	batches sync.WaitGroup
	tasks   barrier
	// inputEnded is closed after the last submission, when no batch can expect to fill.
	inputEnded chan struct{}

	mutex                   sync.Mutex
	openBatches             map[protocol.VolumeID]*copyBatch
	movedCount, failedCount uint64
	noDestinationCount      uint64
	firstErr                error
}

// runPipeline moves the chunks that produce submits, and waits for them. A failed chunk is left to the next pass.
func (c *copier) runPipeline(ctx context.Context, reason string, produce func(*pipeline) error) passResult {
	p := &pipeline{
		copier: c, reason: reason, slots: semaphore.NewWeighted(c.getPipelineDepth(reason)), inputEnded: make(chan struct{}),
		openBatches: map[protocol.VolumeID]*copyBatch{},
	}
	startTime := time.Now()
	err := produce(p)
	close(p.inputEnded)
	p.batches.Wait()
	hasSeenAllChunks := err == nil
	c.noDestination.recordCount(reason, p.noDestinationCount, hasSeenAllChunks)
	err = errors.Join(err, p.firstErr, ctx.Err())
	if p.movedCount > 0 {
		c.config.Logger.Info("moved replicas",
			"reason", reason, "chunk_count", p.movedCount, "duration", time.Since(startTime))
	}
	c.logFailure(ctx, err, "replicas were not moved", "reason", reason, "chunk_count", p.failedCount)
	return passResult{
		movedCount: p.movedCount, failedCount: p.failedCount, hasSeenAllChunks: hasSeenAllChunks, isComplete: err == nil,
	}
}

// submitChunk starts the moves that plan requires of chunk. It blocks while the pipeline is full.
func (p *pipeline) submitChunk(ctx context.Context, owner *protocol.Owner, chunk *protocol.Chunk, plan planner) {
	if task := p.planTask(chunkTask{owner: owner, plan: plan}, chunk); len(task.moves) > 0 &&
		p.slots.Acquire(ctx, 1) == nil {
		task.finish = p.tasks.beginOperation()
		p.startTask(ctx, task)
	}
}

func (p *pipeline) planTask(task chunkTask, chunk *protocol.Chunk) chunkTask {
	task.chunk, task.volumes = chunk, p.config.Liveness.GetSnapshot()
	task.moves = task.plan(task.volumes, task.owner, chunk)
	for index := range task.moves {
		task.moves[index].isMissing = p.config.Counter.isMissing
	}
	return task
}

// startTask adds the first possible move of task to a batch, or finishes task if there is none.
func (p *pipeline) startTask(ctx context.Context, task chunkTask) {
	if len(task.moves) == 0 {
		p.finishTask(task, nil)
		return
	}
	for _, step := range task.moves {
		sources := listSources(task.volumes, task.chunk.Replicas, step.replica)
		margin, isPlainCopy := task.chunk.GetLayout().ComputeMargin(len(sources)), canCopyFragment(task, step)
		formerSources := listFormerSources(task.volumes, task.chunk)
		if isPlainCopy {
			sources = slices.Concat(sources[len(sources)-1:], sources[:len(sources)-1])
		} else if !margin.IsReadable() && len(formerSources) == 0 {
			p.finishTask(task, fmt.Errorf("%s live among the volumes %v", describeMissingSources(task.chunk),
				listVolumeIDs(task.chunk)))
			return
		}
		sources, task.suspicionScope = append(sources, formerSources...), scopeAllCopies
		if margin.IsCritical() {
			task.suspicionScope = scopeSingleSourceCopies
		}
		step.getTier = func(id protocol.VolumeID) liveness.Tier { return p.getFailureTier(task, id) }
		if destination := selectDestination(task.volumes, task.owner, task.chunk, step); destination != nil {
			job := txn.Copy{Owner: task.owner, Chunk: task.chunk, Replaces: step.replica, Sources: sources}
			job.MayFillVolume = mayFillVolume(task.volumes, task.chunk, step, destination.VolumeId)
			job.CheckCommit = func() error {
				if !isAllowedInMaintenance(p.config.Liveness.GetSnapshot(), task.chunk, step, destination.VolumeId) {
					return errors.New("the chunk would have no readable replica outside maintenance")
				}
				return nil
			}
			task.isLastResort = p.isSuspected(destination, task.suspicionScope)
			job.MayExtend = func() bool { return p.mayExtendCopy(task, step, destination.VolumeId) }
			p.addCopy(ctx, destination.VolumeId, task, job)
			return
		}
	}
	p.finishTask(task, cmp.Or(task.copyErr, fmt.Errorf("%w can replace volume %d among %v",
		errNoDestination, task.moves[0].replica.VolumeId, listVolumeIDs(task.chunk))))
}

func (p *pipeline) finishTask(task chunkTask, err error) {
	defer task.finish()
	p.slots.Release(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.movedCount++
		return
	}
	if p.failedCount++; errors.Is(err, errNoDestination) {
		p.noDestinationCount++
		p.noDestination.recordCount(p.reason, p.noDestinationCount, false)
	}
	p.firstErr = cmp.Or(p.firstErr, fmt.Errorf("bucket %q, key %q: %w", task.owner.Bucket, task.owner.Key, err))
}

func (p *pipeline) addCopy(ctx context.Context, destinationID protocol.VolumeID, task chunkTask, job txn.Copy) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := p.openBatches[destinationID]
	if batch == nil {
		batch = &copyBatch{destinationID: destinationID, sealed: make(chan struct{})}
		p.openBatches[destinationID] = batch
		p.batches.Go(func() { p.runBatch(ctx, batch) })
	}
	batch.tasks, batch.copies = append(batch.tasks, task), append(batch.copies, job)
	if batch.costBytes += computeCostBytes(job); batch.costBytes >= fullBatchCostBytes {
		p.sealBatch(batch)
	}
}

// sealBatch requires the mutex. It is idempotent.
func (p *pipeline) sealBatch(batch *copyBatch) {
	if p.openBatches[batch.destinationID] == batch {
		delete(p.openBatches, batch.destinationID)
		close(batch.sealed)
	}
}

func (p *pipeline) waitUntilSealed(batch *copyBatch) {
	select {
	case <-batch.sealed:
	case <-p.inputEnded:
	case <-time.After(maxBatchDelay):
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sealBatch(batch)
}

func (p *pipeline) runBatch(ctx context.Context, batch *copyBatch) {
	defer p.recordActivity(p.reason)()
	p.waitUntilSealed(batch)
	err := p.throttle.runCopies(ctx, batch.destinationID, batch.copies, p.reason == secondCopyReason, func() error {
		p.runCurrentCopies(ctx, batch)
		return nil
	})
	if err != nil {
		for _, task := range batch.tasks {
			p.finishTask(task, err)
		}
	}
}

// runCurrentCopies runs the copies of batch that are still right after their wait, and plans the others again. Volumes
// may have failed or returned meanwhile.
func (p *pipeline) runCurrentCopies(ctx context.Context, batch *copyBatch) {
	volumes := p.config.Liveness.GetSnapshot()
	var tasks []chunkTask
	var copies []txn.Copy
	for index, task := range batch.tasks {
		job := batch.copies[index]
		if !task.isLastResort && p.isSuspected(volumes.GetVolume(batch.destinationID), task.suspicionScope) {
			p.startTask(ctx, p.planTask(task, task.chunk))
			continue
		}
		if task.volumes != volumes {
			task = p.planTask(task, task.chunk)
			isPlanned := slices.ContainsFunc(task.moves, func(step move) bool {
				return step.replica.EqualVT(job.Replaces) && canCopyTo(volumes, task.chunk, step, batch.destinationID) &&
					(step.destinationID == 0 || step.destinationID == batch.destinationID)
			})
			if !isPlanned {
				p.startTask(ctx, task)
				continue
			}
		}
		tasks, copies = append(tasks, task), append(copies, job)
	}
	if len(copies) == 0 {
		return
	}
	defer p.logCopiesIntoMaintenance(ctx, copies, batch.destinationID)()
	startTime := time.Now()
	for index, err := range p.config.Transactions.RunCopies(ctx, volumes.GetVolume(batch.destinationID).Route, copies) {
		// The batches that wait for this destination would otherwise each take another protocol.CopyTimeout.
		if err != nil && time.Since(startTime) >= protocol.CopyTimeout && !copies[index].MayExtend() {
			p.suspectDestinations(volumes, tasks[index].suspicionScope, batch.destinationID)
		}
		p.countCopy(tasks[index], err)
		if err == nil {
			p.countCopyIntoMaintenance(copies[index], batch.destinationID)
		}
		p.continueTask(ctx, tasks[index], batch.destinationID, err)
	}
}

func (p *pipeline) countCopy(task chunkTask, copyErr error) {
	if copyErr != nil {
		p.failedCopyCount.Add(1)
		return
	}
	p.copiedCount.Add(1)
	p.copiedBytes.Add(uint64(task.chunk.EstimateShardBytes()))
}

// continueTask plans again from the current row, unless the copy that has just ended was the last move of task.
// destinationID is 0 if the copy was not started.
func (p *pipeline) continueTask(ctx context.Context, task chunkTask, destinationID protocol.VolumeID, copyErr error) {
	if task.copyErr = copyErr; copyErr == nil {
		p.suspectDestinations(task.volumes, task.suspicionScope, task.failedIDs...)
		task.failedIDs = nil
	}
	if copyErr == nil && len(task.moves) == 1 {
		p.finishTask(task, nil)
		return
	}
	switch current, err := readChunk(p.config.Store, task.owner); {
	case current == nil:
		p.finishTask(task, err)
	case !current.EqualVT(task.chunk):
		// A copy that lost to an overwrite or to another copy has not failed.
		task.failedIDs, task.copyErr = nil, nil
		p.startTask(ctx, p.planTask(task, current))
	case copyErr == nil || destinationID == 0 || ctx.Err() != nil || protocol.GetCode(copyErr) == protocol.Code_OVERLOADED:
		p.finishTask(task, copyErr)
	case len(task.failedIDs)+1 == maxDestinationCount:
		// Unless the sources are known to be at fault, the next pass starts with other destinations.
		_, readableCount, _ := p.inspectReplicas(task.chunk)
		if task.chunk.GetLayout().ComputeMargin(readableCount).IsReadable() {
			p.suspectDestinations(task.volumes, task.suspicionScope, append(task.failedIDs, destinationID)...)
		}
		p.finishTask(task, copyErr)
	default:
		task.failedIDs = append(task.failedIDs, destinationID)
		p.startTask(ctx, p.planTask(task, current))
	}
}

// readChunk returns nil if owner has been deleted.
func readChunk(store *metadata.Store, owner *protocol.Owner) (*protocol.Chunk, error) {
	chunk, err := store.GetChunk(owner)
	if protocol.GetCode(err) == protocol.Code_KEY_NOT_FOUND {
		return nil, nil
	}
	return chunk, err
}
