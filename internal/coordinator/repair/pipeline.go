package repair

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// pipelineDepth is the number of chunks that one pass moves at a time. It sustains 17,000 copies per second at 240 ms
// per copy, and it bounds memory, because a scan waits while the pipeline is full.
const pipelineDepth = 4096

var (
	errNoSource      = errors.New("no replica is on a live volume")
	errNoDestination = errors.New("no writable volume can take the replica")
)

// mover moves replicas at one rate.
type mover struct {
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

// runPipeline moves the chunks that produce submits, and waits for them. A failed chunk is left to the next pass.
func (m *mover) runPipeline(ctx context.Context, reason string, produce func(submitFunc) error) passResult {
	var movedCount, failedCount atomic.Uint64
	var chunks errgroup.Group
	chunks.SetLimit(pipelineDepth)
	err := produce(func(owner *protocol.Owner, chunk *protocol.Chunk, plan planner) {
		if len(plan(m.config.Liveness.GetSnapshot(), owner, chunk)) == 0 {
			return
		}
		chunks.Go(func() error {
			if err := m.moveChunk(ctx, owner, chunk, plan); err != nil {
				failedCount.Add(1)
				return fmt.Errorf("bucket %q, key %q: %w", owner.Bucket, owner.Key, err)
			}
			movedCount.Add(1)
			return nil
		})
	})
	err = errors.Join(err, chunks.Wait())
	if movedCount.Load() > 0 {
		m.config.Logger.Info("moved replicas", "reason", reason, "chunk_count", movedCount.Load())
	}
	m.logFailure(ctx, err, "replicas were not moved", "reason", reason, "chunk_count", failedCount.Load())
	return passResult{movedCount: movedCount.Load(), isComplete: err == nil}
}

// moveChunk copies one replica at a time until plan requires no more.
func (m *mover) moveChunk(ctx context.Context, owner *protocol.Owner, chunk *protocol.Chunk, plan planner) error {
	for {
		moves := plan(m.config.Liveness.GetSnapshot(), owner, chunk)
		if len(moves) == 0 {
			return nil
		}
		copyError := m.copyReplica(ctx, owner, chunk, moves[0])
		current, err := readChunk(m.config.Store, owner)
		if err != nil || current == nil {
			return err
		}
		// A copy that lost to an overwrite or to another copy has not failed.
		if current.EqualVT(chunk) {
			return copyError
		}
		chunk = current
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

func (m *mover) copyReplica(ctx context.Context, owner *protocol.Owner, chunk *protocol.Chunk, step move) error {
	volumes := m.config.Liveness.GetSnapshot()
	sources := listSources(volumes, chunk, step.replica)
	if len(sources) == 0 {
		return errNoSource
	}
	destination := selectDestination(volumes, owner, chunk, step)
	if destination == nil {
		return errNoDestination
	}
	return m.throttle.runCopy(ctx, sources[0].Replica.VolumeId, destination.VolumeId, int(chunk.Size), func() error {
		// The copies that queued for a volume before it went down must not each wait for a timeout.
		if !m.config.Liveness.GetSnapshot().GetVolume(destination.VolumeId).IsWritable {
			return errNoDestination
		}
		job := txn.Copy{Owner: owner, Chunk: chunk, Replaces: step.replica, Destination: destination.Route, Sources: sources}
		if err := m.config.Transactions.RunCopy(ctx, job); err != nil {
			m.failedCopyCount.Add(1)
			return err
		}
		m.copiedCount.Add(1)
		m.copiedBytes.Add(uint64(chunk.Size))
		if isRebalance := step.destinationID != 0; isRebalance {
			m.rebalanceRemaining.Add(-1)
		}
		return nil
	})
}
