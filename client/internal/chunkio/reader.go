package chunkio

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	readSuspicionDuration = 250 * time.Millisecond
	// expectedBytesPerSecond is the rate below which a transfer may count as slow.
	expectedBytesPerSecond = 100 << 20
	// Damage beyond this rate is reported by a later read or by the scrubber.
	maxReportsPerSecond = 100
	// A read that succeeds after queuedReadTime shows that replies are queued behind a slow link. Other reads then outlast
	// their timeout, until none has succeeded for maxQueueStallTime or they have taken maxQueuedReadTime.
	queuedReadTime    = time.Second
	maxQueueStallTime = 30 * time.Second
	maxQueuedReadTime = 30 * time.Minute
)

// ErrAllReplicasDamaged is wrapped by the error of a read that cannot succeed with the same replica names.
var ErrAllReplicasDamaged = errors.New("every replica is missing or corrupt")

// ErrInterrupted is wrapped by the error of a read that spent its time on a slow link or in a pause of this process,
// which does not show that the replicas are unavailable.
var ErrInterrupted = errors.New("read was interrupted")

var errMismatchWithoutMAC = errors.New("a reply without a MAC has a wrong tag")

func computeTransferTime(size, bytesPerSecond int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
}

// Reader reads chunks. It is safe for concurrent use.
type Reader struct {
	volumes       volumeSet
	hedger        retry.Hedger
	logger        *slog.Logger
	reportLimiter *rate.Limiter
	// queueProgressTime is the end of the last read that succeeded after queuedReadTime, or nil.
	queueProgressTime atomic.Pointer[time.Time]
	// A large read consults only largeReads, because a small one is fast even on a slow link.
	allReads, largeReads linkHistory
	stripes              stripeReads
}

// NewReader returns a reader that logs damaged replicas to logger.
func NewReader(rpcClient *rpc.Client, router *routing.Router, logger *slog.Logger) *Reader {
	return &Reader{
		volumes:       volumeSet{rpcClient: rpcClient, router: router, suspicionDuration: readSuspicionDuration},
		logger:        logger,
		reportLimiter: rate.NewLimiter(maxReportsPerSecond, maxReportsPerSecond),
		stripes:       stripeReads{memory: semaphore.NewWeighted(maxDecodingBytes)},
	}
}

// PreferFailureDomain makes reads try a healthy replica in that domain first. It precedes the first read, and has no
// effect if name is empty.
func (r *Reader) PreferFailureDomain(name string) {
	r.volumes.localDomainHash = protocol.HashFailureDomain(name)
}

// CountHedges returns the number of reads that were started because another replica was slow.
func (r *Reader) CountHedges() uint64 {
	return r.hedger.CountHedges() + r.stripes.hedger.CountHedges()
}

// BlockRange selects whole blocks of a chunk of the object (Bucket, Key).
type BlockRange struct {
	Bucket, Key string
	Chunk       *protocol.Chunk
	// DataKey is the key that Chunk.Encryption names, if any.
	DataKey *chunkcipher.DataKey
	// Start and End are offsets in the chunk. Each is a multiple of protocol.BlockBytes or the size of the chunk.
	Start, End int
	// GroupMember, which may be nil, shares the write of the first request, and leaves its group then.
	GroupMember *rpc.GroupMember
}

// Read returns the verified bytes of blocks (R10), which the caller releases. It fails when too many shards have, or
// after silenceTimeout if their volumes do not even answer probes.
func (r *Reader) Read(ctx context.Context, blocks BlockRange, silenceTimeout time.Duration) (*buffer.Buffer, error) {
	if blocks.Chunk.Stripe != nil {
		return r.readStripe(ctx, blocks, silenceTimeout)
	}
	return getCodec(blocks.Chunk.GetLayout()).readBlocks(ctx, r, blocks, silenceTimeout)
}

// readReplicas ends with errMismatchWithoutMAC at the first wrong tag if omitsMAC.
func (r *Reader) readReplicas(
	ctx context.Context, blocks BlockRange, silenceTimeout time.Duration, omitsMAC bool,
) (*buffer.Buffer, error) {
	replicas, size, damagedCount, hasMismatch := blocks.Chunk.Replicas, blocks.End-blocks.Start, 0, false
	healths := make([]*retry.Health, 0, protocol.PutShardCount)
	for _, replica := range replicas {
		healths = append(healths, r.volumes.getHealth(replica.VolumeId))
	}
	history, isLarge := &r.allReads, rpc.IsLargeTransfer(size)
	if isLarge {
		history = &r.largeReads
	}
	progress := readProgress{isLarge: isLarge, fastReadCount: history.fastReadCount.Load()}
	var pausedTime time.Duration
	startTime := time.Now()
	call := retry.HedgedCall[*protocol.ReadResponse]{
		Targets:        healths,
		Affinity:       uint64(selectReplica(blocks.Chunk.Checksum, blocks.Start, len(replicas))),
		TransferTime:   computeTransferTime(size, expectedBytesPerSecond),
		Timeout:        protocol.BaseReadTimeout + computeTransferTime(size, protocol.MinTransferBytesPerSecond),
		SilenceTimeout: silenceTimeout,
		Start: func(index int, callback func(*protocol.ReadResponse, *buffer.Buffer, error)) rpc.Call {
			return r.startRead(blocks, replicas[index], omitsMAC, &progress, callback)
		},
		Verify: func(reply retry.Reply[*protocol.ReadResponse]) error {
			err := verifyReply(blocks, reply)
			if hasMismatch = omitsMAC && errors.Is(err, chunkcipher.ErrNotAuthentic); hasMismatch {
				return nil // This ends the call.
			} else if protocol.IsDamage(err) {
				damagedCount++
				r.reportDamage(blocks, replicas[reply.TargetIndex], err)
			} else if err != nil {
				r.volumes.router.RequestViews() // The volume may have moved.
			}
			return err
		},
		IsPermanent:    protocol.IsDamage,
		ExtendsTimeout: func(elapsed time.Duration) bool { return r.extendsTimeout(history, &progress, elapsed) },
		PausedTime:     &pausedTime,
		PostponesHedge: func(elapsed time.Duration) bool { return history.postponesHedge(&progress, startTime, elapsed) },
	}
	reply, err := call.Run(ctx, &r.hedger)
	r.recordRead(&progress, startTime, pausedTime, err == nil)
	switch {
	case hasMismatch:
		reply.Payload.Release()
		return nil, errMismatchWithoutMAC
	case damagedCount == len(replicas):
		return nil, fmt.Errorf("%w: %w", ErrAllReplicasDamaged, err)
	}
	return reply.Payload, classifyInterruption(ctx, err, &progress, pausedTime)
}

func (r *Reader) recordRead(progress *readProgress, startTime time.Time, pausedTime time.Duration, hasSucceeded bool) {
	duration := time.Since(startTime)
	if hasSucceeded && duration >= queuedReadTime {
		r.queueProgressTime.Store(new(time.Now()))
	}
	if r.allReads.recordRead(progress, duration, pausedTime, hasSucceeded); progress.isLarge {
		r.largeReads.recordRead(progress, duration, pausedTime, hasSucceeded)
	}
}

// classifyInterruption wraps ErrInterrupted around the error of a read, if that applies.
func classifyInterruption(ctx context.Context, err error, progress *readProgress, pausedTime time.Duration) error {
	if err != nil && ctx.Err() == nil && (progress.isSlowTransfer() || pausedTime >= async.MinPauseDuration) {
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	return err
}

func (r *Reader) extendsTimeout(history *linkHistory, progress *readProgress, elapsed time.Duration) bool {
	return r.isQueueAdvancing(elapsed) || !progress.isStalled(elapsed) && history.isSlow() && elapsed < maxQueuedReadTime
}

func (r *Reader) isQueueAdvancing(elapsed time.Duration) bool {
	progressTime := r.queueProgressTime.Load()
	return progressTime != nil && time.Since(*progressTime) < maxQueueStallTime && elapsed < maxQueuedReadTime
}

// selectReplica returns the index of the replica that a read from offset tries first. The same blocks prefer the same
// volume's memory, and consecutive ranges use all replicas.
func selectReplica(chunkChecksum uint32, offset, replicaCount int) int {
	return int((uint64(chunkChecksum) + uint64(offset)) % uint64(replicaCount))
}

func (r *Reader) startRead(
	blocks BlockRange, replica *protocol.Replica, omitsMAC bool, progress *readProgress,
	callback func(*protocol.ReadResponse, *buffer.Buffer, error),
) (call rpc.Call) {
	peer, clusterID, err := r.volumes.findPeer(replica.VolumeId)
	if err != nil {
		callback(nil, nil, err)
		return rpc.Call{}
	}
	progress.addPeer(peer)
	size, isEncrypted := blocks.End-blocks.Start, len(blocks.Chunk.Encryption) > 0
	if peer = peer.WithReplySize(size).WithDirectWrite(); blocks.GroupMember.IsInGroup() {
		peer = peer.WithGroupOf(blocks.GroupMember)
		defer blocks.GroupMember.Leave()
	} else if rpc.IsLargeTransfer(size) {
		// Large reads spread over several connections, so even those of a busy client rarely share a write.
		peer = peer.WithDeferredWrite()
		defer func() { call.Flush() }()
	}
	return protocol.MethodRead.Start(peer, &protocol.ReadRequest{
		ClusterId: clusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId,
		FirstBlock: uint32(blocks.Start / protocol.BlockBytes), BlockCount: uint32(protocol.CountBlocks(size)),
		IsCiphertext: isEncrypted, VerifiesTags: omitsMAC,
	}, nil, callback)
}

func verifyReply(blocks BlockRange, reply retry.Reply[*protocol.ReadResponse]) error {
	if reply.Err != nil {
		return reply.Err
	}
	if expected := blocks.End - blocks.Start; reply.Payload.Len() != expected {
		return protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "read returned %d bytes, expected %d",
			reply.Payload.Len(), expected)
	}
	return openBlocks(blocks, reply.Response.BlockChecksums, reply.Payload)
}

func (r *Reader) reportDamage(blocks BlockRange, replica *protocol.Replica, cause error) {
	if !r.reportLimiter.Allow() {
		return
	}
	r.logger.Warn("replica is damaged", "bucket", blocks.Bucket, "key", blocks.Key, "volume", replica.VolumeId,
		"transaction", protocol.FormatTransactionID(replica.TransactionId), "error", cause)
	row := blocks.Chunk.Owner
	owner := &protocol.Owner{
		Bucket: blocks.Bucket, Key: blocks.Key, VersionId: row.GetVersionId(),
		UploadId: row.GetUploadId(), PartId: row.GetPartId(), ChunkIndex: row.GetChunkIndex(),
	}
	routing.NotifyLeader(r.volumes.router, protocol.MethodReportDamage, &protocol.MarkDamaged{
		VolumeId: replica.VolumeId,
		Replicas: []*protocol.OwnedReplica{{TransactionId: replica.TransactionId, Owner: owner}},
	})
}
