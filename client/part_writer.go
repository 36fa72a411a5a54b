package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/client/internal/splitter"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	maxPipelinedChunks = 4
	// Beyond pipelineUtilization of the upload budget, a body is not read while its chunks are being written.
	pipelineUtilization = 0.25
	// cleanupTimeout bounds the delay of a failed write's error. The lease frees what the cleanup does not.
	cleanupTimeout = 250 * time.Millisecond
)

// partWriter is one attempt to upload a part.
type partWriter struct {
	client *Client
	upload *protocol.UploadReference
	number uint32
	body   *putBody
	// cell and partID are set once the part has begun. An unfinished part does not move with its slot.
	cell   *cellClient
	partID uint64
	// lastRenewal is the request of the last BeginPart or RenewLease that succeeded.
	lastRenewal *protocol.Request
}

func (w *partWriter) getTarget() cellTarget {
	if w.cell == nil {
		return w.body.getTarget()
	}
	return pinTarget(newKeyTarget(w.upload.Bucket, w.upload.Key), w.cell)
}

// write begins the part and commits first, which it releases, and the rest of the body. Nothing becomes visible.
func (w *partWriter) write(ctx context.Context, first *splitter.Chunk) error {
	begin := &protocol.Mutation{
		Operation: &protocol.Mutation_BeginPart{BeginPart: &protocol.BeginPart{Upload: w.upload, Number: w.number}},
	}
	outcome, err := callOwner(ctx, w.client, w.body.getTarget(), func(cell *cellClient) (*protocol.Outcome, error) {
		w.cell, begin.Request = cell, nil
		return w.client.mutate(ctx, w.getTarget(), nil, begin)
	})
	if err != nil {
		first.Release()
		return protocol.WithoutEffect(err)
	}
	w.partID, w.lastRenewal = outcome.PartId, begin.Request
	if first.Payload == nil {
		return nil // An empty part has no chunk.
	}

	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	// The lease outlasts several failed renewals, and its expiry fails the part's next command.
	renewer.Go(func() { async.RunPeriodically(ctx, protocol.LeaseRenewalInterval, func() { _ = w.renewLease(ctx) }) })
	defer renewer.Wait()
	defer cancel()
	var firstFailure atomic.Pointer[error]
	w.writeChunks(ctx, first, func(err error) {
		firstFailure.CompareAndSwap(nil, &err)
		cancel()
	})
	if failure := firstFailure.Load(); failure != nil {
		return protocol.WithoutEffect(*failure)
	}
	return nil
}

// writeChunks reads each chunk while earlier ones are being transferred, so at most one waits for the link. It passes
// every error to fail.
func (w *partWriter) writeChunks(ctx context.Context, first *splitter.Chunk, fail func(error)) {
	var writes sync.WaitGroup
	defer writes.Wait()
	slots := make(chan struct{}, maxPipelinedChunks)
	for index, next := uint32(0), first; ; index++ {
		chunk, dequeued := next, make(chan struct{})
		onDequeue := sync.OnceFunc(func() { close(dequeued) })
		chunkContext := chunkio.WithBodyChunk(w.body.transfer.Attach(ctx),
			chunkio.BodyChunk{IsFirst: index == 0, OnStart: onDequeue})
		slots <- struct{}{}
		writes.Go(func() {
			if err := w.writeChunk(chunkContext, index, chunk); err != nil {
				fail(err)
			}
			onDequeue()
			<-slots
		})
		if chunk.IsLast {
			return
		}
		if <-dequeued; !w.client.uploadBudget.HasRoom(0, pipelineUtilization) {
			writes.Wait()
		}
		var err error
		if next, err = w.body.readChunk(ctx); err != nil {
			fail(err)
			return
		}
	}
}

func (w *partWriter) writeChunk(ctx context.Context, index uint32, chunk *splitter.Chunk) error {
	defer chunk.Release()
	payload := chunk.Payload
	chunk.Payload = nil // The reservation now covers the ciphertext.
	_, err := w.client.writeUploadChunk(ctx, w.cell, &protocol.Owner{
		Bucket: w.upload.Bucket, Key: w.upload.Key, UploadId: w.upload.UploadId, PartId: w.partID, ChunkIndex: index,
	}, payload)
	return err
}

func (w *partWriter) renewLease(ctx context.Context) error {
	renewal := &protocol.Mutation{
		Operation: &protocol.Mutation_RenewLease{RenewLease: &protocol.RenewLease{Upload: w.upload, PartId: w.partID}},
	}
	if _, err := w.client.mutate(ctx, w.getTarget(), nil, renewal); err != nil {
		return protocol.WithoutEffect(err)
	}
	w.lastRenewal = renewal.Request
	return nil
}

// mutateUnderLease sends mutation only under a lease that outlasts its deadline. The refusal for an expired lease
// would otherwise be the stored outcome of every retry under the same idempotency token.
func (w *partWriter) mutateUnderLease(
	ctx context.Context, fields identity, owner *protocol.Owner, mutation *protocol.Mutation,
) (_ *protocol.Outcome, err error) {
	if mutation.Request, err = w.cell.newRequest(ctx, fields, 0); err != nil {
		return nil, err
	}
	if mutation.Request.DeadlineLogTime-w.lastRenewal.DeadlineLogTime > protocol.MaxLeaseAge.Milliseconds() {
		if err := w.renewLease(ctx); err != nil {
			return nil, err
		}
	}
	return w.client.mutateInOrder(ctx, w.getTarget(), fields, owner, mutation)
}

// finish makes the written chunks the upload's current part of this number. owner is nil for a large put, whose
// upload has no other writer.
func (w *partWriter) finish(ctx context.Context, fields identity, owner *protocol.Owner) (*protocol.Outcome, error) {
	return w.mutateUnderLease(ctx, fields, owner, &protocol.Mutation{Operation: &protocol.Mutation_FinishPart{
		FinishPart: &protocol.FinishPart{
			Upload: w.upload, PartId: w.partID, Size: uint64(w.body.size), Digests: w.body.digests,
		},
	}})
}

// abort frees the part's chunks unless it has been finished.
func (w *partWriter) abort(ctx context.Context, failure error) {
	if w.partID != 0 {
		w.client.cleanUp(ctx, w.getTarget(), failure, &protocol.Mutation{Operation: &protocol.Mutation_AbortPart{
			AbortPart: &protocol.AbortPart{Upload: w.upload, PartId: w.partID},
		}})
	}
}

// cleanUp tries to free the chunks of a write that ended with failure before its lease expires, also if ctx is done.
func (c *Client) cleanUp(ctx context.Context, target cellTarget, failure error, abort *protocol.Mutation) {
	if protocol.IsOutcomeUnknown(failure) {
		// abort could overtake the write's last mutation, whose refusal would be the outcome of every retry (R5).
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_, _ = c.mutate(ctx, target, nil, abort)
}
