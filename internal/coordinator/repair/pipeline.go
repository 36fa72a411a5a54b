package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// pipelineDepth is the number of chunks that one pass moves at a time. It sustains 34,000 copies per second at 240 ms
	// per copy, and it bounds memory, because a scan waits while the pipeline is full.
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

// submitFunc starts the moves that plan requires of a chunk. It blocks while the pipeline is full.
type submitFunc func(owner *protocol.Owner, chunk *protocol.Chunk, plan planner)

// passResult counts the chunks of one pass.
type passResult struct {
	movedCount uint64
	// isComplete means that the pass saw every chunk and left none that needs a move.
	isComplete bool
}

// chunkTask is a chunk in the pipeline. Its replicas are copied one at a time.
type chunkTask struct {
	owner *protocol.Owner
	chunk *protocol.Chunk
	plan  planner
	// moves is the result of plan for chunk.
	moves []move
}

// copyBatch holds copies to one volume. copies[i] performs the first move of tasks[i].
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
	slots   *semaphore.Weighted
	batches sync.WaitGroup
	// inputEnded is closed after the last submission, when no batch can expect to fill.
	inputEnded chan struct{}

	mutex                   sync.Mutex
	openBatches             map[protocol.VolumeID]*copyBatch
	movedCount, failedCount uint64
	firstErr                error
}

// runPipeline moves the chunks that produce submits, and waits for them. A failed chunk is left to the next pass.
func (m *copier) runPipeline(ctx context.Context, reason string, produce func(submitFunc) error) passResult {
	p := &pipeline{
		copier: m, slots: semaphore.NewWeighted(pipelineDepth), inputEnded: make(chan struct{}),
		openBatches: map[protocol.VolumeID]*copyBatch{},
	}
	startTime := time.Now()
	err := produce(func(owner *protocol.Owner, chunk *protocol.Chunk, plan planner) {
		if task := p.planTask(owner, chunk, plan); len(task.moves) > 0 && p.slots.Acquire(ctx, 1) == nil {
			p.startTask(ctx, task)
		}
	})
	close(p.inputEnded)
	p.batches.Wait()
	err = errors.Join(err, p.firstErr, ctx.Err())
	if p.movedCount > 0 {
		m.config.Logger.Info("moved replicas", "reason", reason, "chunk_count", p.movedCount, "duration", time.Since(startTime))
	}
	m.logFailure(ctx, err, "replicas were not moved", "reason", reason, "chunk_count", p.failedCount)
	return passResult{movedCount: p.movedCount, isComplete: err == nil}
}

func (p *pipeline) planTask(owner *protocol.Owner, chunk *protocol.Chunk, plan planner) chunkTask {
	return chunkTask{owner: owner, chunk: chunk, plan: plan, moves: plan(p.config.Liveness.GetSnapshot(), owner, chunk)}
}

// startTask adds the first move of task to a batch, or finishes task if there is none or it is impossible.
func (p *pipeline) startTask(ctx context.Context, task chunkTask) {
	if len(task.moves) == 0 {
		p.finishTask(task, nil)
		return
	}
	volumes, step := p.config.Liveness.GetSnapshot(), task.moves[0]
	sources := listSources(volumes, task.chunk, step.replica)
	switch destination := selectDestination(volumes, task.owner, task.chunk, step); {
	case len(sources) == 0:
		p.finishTask(task, fmt.Errorf("none of the volumes %v is live", listVolumeIDs(task.chunk)))
	case destination == nil:
		p.finishTask(task, fmt.Errorf("no writable volume can replace volume %d among %v",
			step.replica.VolumeId, listVolumeIDs(task.chunk)))
	default:
		p.addCopy(ctx, destination.VolumeId, task, txn.Copy{Owner: task.owner, Chunk: task.chunk, Replaces: step.replica, Sources: sources})
	}
}

func (p *pipeline) finishTask(task chunkTask, err error) {
	p.slots.Release(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.movedCount++
		return
	}
	p.failedCount++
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
	p.waitUntilSealed(batch)
	err := p.throttle.runCopies(ctx, batch.destinationID, batch.copies, func() error {
		// The copies that queued for a volume before it went down must not each wait for a timeout.
		destination := p.config.Liveness.GetSnapshot().GetVolume(batch.destinationID)
		if !destination.IsWritable {
			return fmt.Errorf("destination volume %d is no longer writable", batch.destinationID)
		}
		for index, err := range p.config.Transactions.RunCopies(ctx, destination.Route, batch.copies) {
			p.countCopy(batch.tasks[index], err)
			p.continueTask(ctx, batch.tasks[index], err)
		}
		return nil
	})
	if err != nil {
		for _, task := range batch.tasks {
			p.finishTask(task, err)
		}
	}
}

func (p *pipeline) countCopy(task chunkTask, copyErr error) {
	if copyErr != nil {
		p.failedCopyCount.Add(1)
		return
	}
	p.copiedCount.Add(1)
	p.copiedBytes.Add(uint64(task.chunk.Size))
	if isRebalance := task.moves[0].destinationID != 0; isRebalance {
		p.rebalanceRemaining.Add(-1)
	}
}

// continueTask plans again from the current row, unless the copy that has just ended was the last move of task.
func (p *pipeline) continueTask(ctx context.Context, task chunkTask, copyErr error) {
	if copyErr == nil && len(task.moves) == 1 {
		p.finishTask(task, nil)
		return
	}
	switch current, err := readChunk(p.config.Store, task.owner); {
	case current == nil:
		p.finishTask(task, err)
	case current.EqualVT(task.chunk):
		p.finishTask(task, copyErr)
	default:
		// A copy that lost to an overwrite or to another copy has not failed.
		p.startTask(ctx, p.planTask(task.owner, current, task.plan))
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
