package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/stripeio"
)

const (
	// A transfer times out after baseTransferTimeout plus its time at minTransferBytesPerSecond.
	baseTransferTimeout       = 3 * time.Second
	minTransferBytesPerSecond = 512 << 10
	maxTransactionCount       = 4
)

// errContentLost is wrapped by the error for a chunk of which too many replicas or fragments are missing or corrupt.
var errContentLost = errors.New("the content is lost")

// chunkCopier reads chunks in the source, and imports their stored bytes unchanged. It needs no key.
type chunkCopier struct {
	source, destination *operator.Client
	moveID              uint64
	limiter             *rate.Limiter
	window              *window
	keepalives          routing.KeepaliveSet
	copiedBytes         atomic.Uint64
}

// newChunkCopier limits the content to bytesPerSecond, unless that is 0.
func newChunkCopier(source, destination *operator.Client, moveID, bytesPerSecond uint64) (_ *chunkCopier, stop func()) {
	c := &chunkCopier{
		source: source, destination: destination, moveID: moveID,
		limiter: rate.NewLimiter(rate.Inf, protocol.MaxChunkBytes), window: newWindow(),
	}
	if bytesPerSecond > 0 {
		c.limiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	return c, c.keepalives.Start(destination.Router)
}

func computeTransferTimeout(size uint32) time.Duration {
	return baseTransferTimeout + time.Duration(size)*time.Second/minTransferBytesPerSecond
}

// reserveBytes waits for the rate limit and the window. After a success, the caller releases size in the window.
func (c *chunkCopier) reserveBytes(ctx context.Context, size uint32) error {
	err := c.limiter.WaitN(ctx, int(size))
	if err == nil {
		c.window.acquire(size)
	}
	return err
}

func (c *chunkCopier) copyUploadChunk(ctx context.Context, owner *protocol.Owner, moved *protocol.MovedChunk) error {
	if err := c.reserveBytes(ctx, moved.Chunk.Size); err != nil {
		return err
	}
	defer c.window.release(moved.Chunk.Size)
	return c.copyReservedChunk(ctx, owner, moved, nil, noTurn)
}

// copyReservedChunk imports moved into the row of owner. versionRow is nil for the chunk of an upload.
func (c *chunkCopier) copyReservedChunk(
	ctx context.Context, owner *protocol.Owner, moved *protocol.MovedChunk, versionRow []byte, own turn,
) error {
	chunk := moved.Chunk
	startTime := time.Now()
	payload, table, err := c.readChunk(ctx, chunk)
	if err != nil {
		return err
	}
	defer payload.Release()
	readDuration := time.Since(startTime)
	if len(chunk.Encryption) > 0 {
		payload.MarkCiphertext()
	}
	begin := &protocol.BeginRequest{Write: &protocol.ChunkWrite{
		Owner: owner, Size: chunk.Size, Checksum: chunk.Checksum, Encryption: chunk.Encryption,
		Import: &protocol.ImportedChunk{
			MoveId: c.moveID, WriteTransactionId: moved.WriteTransactionId, VersionRow: versionRow,
		},
	}}
	for {
		failedIDs, err := c.runTransaction(ctx, begin, payload, table.GetSeal(int(chunk.Size)), readDuration, own)
		if err == nil {
			c.copiedBytes.Add(uint64(chunk.Size))
		}
		if begin.RetryCount++; len(failedIDs) == 0 || begin.RetryCount == maxTransactionCount || ctx.Err() != nil {
			return err
		}
		begin.AvoidedVolumeIds = append(begin.AvoidedVolumeIds, failedIDs...)
	}
}

func (c *chunkCopier) findSourceVolume(id protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error) {
	volumes := c.source.Router.GetVolumes()
	route := volumes.Routes[id]
	if route == nil {
		c.source.Router.RequestViews()
		return rpc.Peer{}, 0, protocol.Errorf(protocol.Code_UNAVAILABLE, "the address of volume %d is unknown", id)
	}
	return c.source.RPC.GetPeer(route.Address), volumes.ClusterID, nil
}

// readChunk returns the verified bytes of chunk, which the caller releases.
func (c *chunkCopier) readChunk(
	ctx context.Context, chunk *protocol.Chunk,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	if chunk.Stripe != nil {
		payload, table, err := (&stripeio.Stripe{Chunk: chunk, FindPeer: c.findSourceVolume}).ReadChunk(ctx)
		if errors.Is(err, stripeio.ErrTooManyDamaged) {
			err = fmt.Errorf("%w: %w", errContentLost, err)
		}
		return payload, table, err
	}
	// The checksum spreads the reads over the replicas.
	start, routes := int(chunk.Checksum)%len(chunk.Replicas), c.source.Router.GetVolumes().Routes
	var live, down []*protocol.Replica
	for _, replica := range slices.Concat(chunk.Replicas[start:], chunk.Replicas[:start]) {
		if routes[replica.VolumeId].GetIsLive() {
			live = append(live, replica)
		} else {
			down = append(down, replica)
		}
	}
	var transientErr error
	for _, replica := range append(live, down...) {
		payload, table, err := c.readReplica(ctx, chunk, replica)
		if err == nil {
			return payload, table, nil
		}
		if !protocol.IsDamage(err) {
			c.source.Router.RequestViews()
			transientErr = fmt.Errorf("read from volume %d of the source: %w", replica.VolumeId, err)
		}
	}
	return nil, nil, cmp.Or(transientErr, errContentLost)
}

func (c *chunkCopier) readReplica(
	ctx context.Context, chunk *protocol.Chunk, replica *protocol.Replica,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	peer, clusterID, err := c.findSourceVolume(replica.VolumeId)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(chunk.Size))
	defer cancel()
	response, payload, err := protocol.MethodRead.CallWithPayload(
		ctx, peer.WithReplySize(int(chunk.Size)),
		&protocol.ReadRequest{
			ClusterId: clusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId,
			IsCiphertext: len(chunk.Encryption) > 0,
		},
		nil,
	)
	if err != nil {
		return nil, nil, err
	}
	err = protocol.VerifyBlocks(chunk.Checksum, response.BlockChecksums, 0, payload.Bytes())
	if err == nil && payload.Len() != int(chunk.Size) {
		err = protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "replica has %d bytes, expected %d", payload.Len(), chunk.Size)
	}
	if err != nil {
		payload.Release()
		return nil, nil, err
	}
	return payload, response.BlockChecksums, nil
}

// runTransaction returns the volumes that have not voted, if another transaction may succeed without them.
func (c *chunkCopier) runTransaction(
	ctx context.Context, begin *protocol.BeginRequest, payload *buffer.Buffer, seal []byte, readDuration time.Duration,
	own turn,
) (failedIDs []protocol.VolumeID, _ error) {
	router, write := c.destination.Router, begin.Write
	placement, err := router.CallBegin(ctx, protocol.MethodBeginAtVersion1, begin)
	if err != nil {
		return nil, err
	}
	c.keepalives.Add(placement.TransactionId)
	defer c.keepalives.Remove(placement.TransactionId)
	stageContext, cancel := context.WithTimeout(ctx, computeTransferTimeout(write.Size))
	defer cancel()
	votes, errs := make([]*protocol.Vote, len(placement.Volumes)), make([]error, len(placement.Volumes))
	var calls sync.WaitGroup
	startTime := time.Now()
	for index, route := range placement.Volumes {
		calls.Go(func() {
			votes[index], _, errs[index] = protocol.MethodStage.CallWithPayload(
				stageContext, c.destination.RPC.GetPeer(route.Address),
				&protocol.StageRequest{
					ClusterId: placement.ClusterId, VolumeId: route.VolumeId, TransactionId: placement.TransactionId,
					Owner: write.Owner, Checksum: write.Checksum, Seal: seal, NeedsSignature: placement.NeedsSignatures,
				},
				payload,
			)
		})
	}
	calls.Wait()
	c.window.recordTransfer(write.Size, max(readDuration, time.Since(startTime)))
	for index, stageErr := range errs {
		if id := placement.Volumes[index].VolumeId; stageErr != nil {
			failedIDs, err = append(failedIDs, id), fmt.Errorf("stage on volume %d of the destination: %w", id, stageErr)
		}
	}
	if err == nil {
		err = own.waitForPredecessor(ctx)
	}
	if err != nil {
		routing.NotifyLeader(router, protocol.MethodAbort, &protocol.Abort{TransactionId: placement.TransactionId})
		return failedIDs, err
	}
	commit := &protocol.Commit{TransactionId: placement.TransactionId, Votes: votes}
	outcome, err := routing.CallLeaderPipelined(ctx, router, protocol.MethodCommit, commit, own.markSent)
	if err == nil && outcome.Code != protocol.Code_OK {
		err = protocol.Errorf(outcome.Code, "%s", outcome.Message)
	}
	return nil, err
}
