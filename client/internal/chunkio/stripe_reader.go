package chunkio

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
	"github.com/zalvora/zalstore/internal/stripeio"
)

// maxDecodingBytes bounds the fragments that the reads of one Reader hold beside the chunks that they return.
const maxDecodingBytes = 256 << 20

// stripeReads is what the reads of stripes share.
type stripeReads struct {
	// hedger is separate from that of replicas, because the slowest of several replies takes longer than one.
	hedger           retry.Hedger
	memory           *semaphore.Weighted
	undecodableCount atomic.Uint64
}

// CountUndecodableStripes returns the number of reads in which intact fragments did not give their chunk.
func (r *Reader) CountUndecodableStripes() uint64 {
	return r.stripes.undecodableCount.Load()
}

// readStripe is Read for a chunk that is stored as a stripe.
func (r *Reader) readStripe(
	ctx context.Context, blocks BlockRange, silenceTimeout time.Duration,
) (*buffer.Buffer, error) {
	blocks.GroupMember.Leave() // The read may wait for memory before its first request.
	size, startTime := blocks.End-blocks.Start, time.Now()
	progress := readProgress{fastReadCount: r.allReads.fastReadCount.Load()}
	var pausedTime time.Duration
	stripe := stripeio.Stripe{
		Chunk: blocks.Chunk, GetHealth: r.volumes.getHealth, Hedger: &r.stripes.hedger, Memory: r.stripes.memory,
		FindPeer: func(id protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error) {
			peer, clusterID, err := r.volumes.findPeer(id)
			if err == nil {
				progress.addPeer(peer)
			}
			return peer.WithDirectWrite(), clusterID, err
		},
		Open: func(table protocol.BlockChecksums, start int, content *buffer.Buffer) error {
			return openBlocks(BlockRange{Chunk: blocks.Chunk, DataKey: blocks.DataKey, Start: start}, table, content)
		},
		Configure: func(call *stripeio.Call) {
			call.TransferTime = computeTransferTime(size, expectedBytesPerSecond)
			call.SilenceTimeout, call.PausedTime = silenceTimeout, &pausedTime
			call.ExtendsTimeout = func(time.Duration) bool {
				return r.extendsTimeout(&r.allReads, &progress, time.Since(startTime))
			}
			call.PostponesHedge = func(time.Duration) bool {
				return r.allReads.postponesHedge(&progress, startTime, time.Since(startTime))
			}
		},
		OnFailure: func(fragment *protocol.Replica, cause error) {
			if protocol.IsDamage(cause) {
				r.reportDamage(blocks, fragment, cause)
			} else {
				r.volumes.router.RequestViews() // The volume may have moved.
			}
		},
		OnUndecodable: func(cause error) {
			if r.stripes.undecodableCount.Add(1); r.reportLimiter.Allow() {
				r.logger.Error("stripe is inconsistent", "bucket", blocks.Bucket, "key", blocks.Key, "error", cause)
			}
		},
	}
	payload, err := stripe.ReadBlocks(ctx, blocks.Start, blocks.End)
	r.recordRead(&progress, startTime, pausedTime, err == nil)
	if errors.Is(err, stripeio.ErrTooManyDamaged) || errors.Is(err, stripeio.ErrUndecodable) {
		return nil, fmt.Errorf("%w: %w", ErrAllReplicasDamaged, err)
	}
	return payload, classifyInterruption(ctx, err, &progress, pausedTime)
}
