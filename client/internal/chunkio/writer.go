package chunkio

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/routing/keyring"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	writeSuspicionDuration = time.Second
	// The first immediateRetryCount transactions after a failed one start without backoff.
	immediateRetryCount = 2
	// A write is not abandoned for lack of time before minTransactionCount transactions, each of which may be slow.
	minTransactionCount = 8
)

// ComputeRequestTimeout returns the time after which a mutation that carries size bytes can no longer apply (R5).
func ComputeRequestTimeout(size int) time.Duration {
	return protocol.BaseRequestTimeout + computeTransferTime(size, protocol.MinTransferBytesPerSecond)
}

// Writer runs the client's side of two-phase commit. It is safe for concurrent use.
type Writer struct {
	keys         *keyring.Keyring
	router       *routing.Router
	volumes      *volumeSet
	avoided      *avoidanceList
	domains      domainProbes
	window       *window
	uploads      uploadQueue
	keepalives   routing.KeepaliveSet
	voteReporter voteReporter
	waiters      retry.WaiterPool
	retryBudget  retry.Budget
	retryCount   atomic.Uint64
	// meanStageTime is the moving mean of the time until the last of a transaction's votes, in nanoseconds.
	meanStageTime atomic.Int64

	stopKeepalives func()
}

// NewWriter returns a writer, which the caller must close.
func NewWriter(rpcClient *rpc.Client, router *routing.Router, keys *keyring.Keyring) *Writer {
	volumes := &volumeSet{rpcClient: rpcClient, router: router, suspicionDuration: writeSuspicionDuration}
	writer := &Writer{
		router: router, keys: keys, volumes: volumes, avoided: newAvoidanceList(volumes), window: newWindow(),
	}
	writer.domains = domainProbes{volumes: volumes, avoided: writer.avoided, byDomainHash: map[uint32]*domainProbe{}}
	writer.stopKeepalives = writer.keepalives.Start(router)
	return writer
}

// Close stops the keepalives.
func (w *Writer) Close() {
	w.stopKeepalives()
}

// CountRetries returns the number of transactions that were begun after a failed one.
func (w *Writer) CountRetries() uint64 {
	return w.retryCount.Load()
}

// Write encrypts payload, completes description and commits the chunk, in as many transactions as that takes. It
// returns the request's outcome, which may be a refusal, and the chunk as the last transaction named it.
//
// It takes over the reference to payload. An error has Code_OUTCOME_UNKNOWN if any of the transactions may commit.
func (w *Writer) Write(
	ctx context.Context, description *protocol.ChunkWrite, payload *buffer.Buffer,
) (outcome *protocol.Outcome, chunk *protocol.Chunk, err error) {
	defer func() { payload.Release() }()
	// The chunk of an upload makes nothing visible, so its deadline can begin with its transfer.
	size, isUploadChunk := payload.Len(), description.Owner.UploadId != 0
	deadline := time.Now().Add(ComputeRequestTimeout(size))
	err = w.window.runWrite(ctx, size, !isUploadChunk, func() (err error) {
		if isUploadChunk {
			logTime, err := w.router.GetLogTime(ctx)
			if err != nil {
				return err
			}
			description.Request.DeadlineLogTime = logTime + ComputeRequestTimeout(size).Milliseconds()
			deadline = time.Now().Add(ComputeRequestTimeout(size))
		}
		outcome, chunk, err = w.runTransactions(ctx, description, payload, deadline)
		payload = nil
		return err
	})
	return outcome, chunk, err
}

func (w *Writer) runTransactions(
	ctx context.Context, description *protocol.ChunkWrite, payload *buffer.Buffer, deadline time.Time,
) (*protocol.Outcome, *protocol.Chunk, error) {
	write := &chunkWrite{writer: w, description: description, startTime: time.Now(), deadline: deadline}
	write.preparePayload(payload, w.keys.GetWriteKey())
	defer func() { write.payload.Release() }()
	for {
		placement, err := write.begin(ctx)
		requesttrace.End(ctx, requesttrace.Begin)
		if err == nil {
			var outcome *protocol.Outcome
			if outcome, err = write.runTransaction(ctx, placement); err == nil {
				w.retryBudget.RecordSuccess()
				return outcome, describeChunk(description, placement), nil
			}
			err = write.prepareRetry(ctx, err)
		}
		if err != nil && write.mayCommit {
			return nil, nil, protocol.WithCode(protocol.Code_OUTCOME_UNKNOWN, err)
		} else if err != nil {
			return nil, nil, protocol.WithoutEffect(err)
		}
	}
}

func describeChunk(description *protocol.ChunkWrite, placement *protocol.BeginResponse) *protocol.Chunk {
	replicas := make([]*protocol.Replica, len(placement.Volumes))
	for index, route := range placement.Volumes {
		replicas[index] = &protocol.Replica{VolumeId: route.VolumeId, TransactionId: placement.TransactionId}
	}
	return &protocol.Chunk{Size: description.Size, Checksum: description.Checksum, Replicas: replicas}
}

// errTransactionFailed is wrapped by the failures that another transaction may overcome.
var errTransactionFailed = protocol.Errorf(protocol.Code_UNAVAILABLE, "transaction failed")

// chunkWrite is the state that the transactions of one request share.
type chunkWrite struct {
	writer      *Writer
	description *protocol.ChunkWrite
	key         *chunkcipher.DataKey
	// payload and seal are what is staged. A retry sends them again, unless the data key has changed.
	payload    *buffer.Buffer
	seal       chunkcipher.Seal
	startTime  time.Time
	retryCount uint32
	backoff    retry.Backoff
	// deadline estimates the request's deadline on the local clock.
	deadline time.Time
	// failedVolumeIDs stay avoided for this request, even after the writer trusts them again.
	failedVolumeIDs []protocol.VolumeID
	// unreachableVolumeIDs are those of failedVolumeIDs whose connection failed.
	unreachableVolumeIDs []protocol.VolumeID
	// wasIsolated means that such a failure has ended a transaction that had no vote after reconnectionTime.
	wasIsolated bool
	// mayCommit is set once a transaction may have all of its votes, because a leader can then commit it by itself.
	mayCommit bool
}

func (w *chunkWrite) hasExpired() bool {
	return time.Since(w.startTime) >= ComputeRequestTimeout(w.payload.Len())
}

func (w *chunkWrite) begin(ctx context.Context) (*protocol.BeginResponse, error) {
	for {
		method := protocol.MethodBegin
		if w.description.Condition.GetIfVersion() != 0 || w.seal != nil {
			method = protocol.MethodBeginAtVersion1
		}
		avoidedVolumeIDs := mergeVolumeIDs(w.writer.avoided.list(), w.failedVolumeIDs...)
		request := &protocol.BeginRequest{
			Write: w.description, AvoidedVolumeIds: avoidedVolumeIDs, RetryCount: w.retryCount,
			SlowVolumeIds: w.writer.avoided.selectSlow(avoidedVolumeIDs), RequiresCurrentKey: true,
		}
		placement, err := w.writer.router.CallBegin(ctx, method, request)
		if protocol.GetCode(err) == protocol.Code_STALE_DATA_KEY && !w.hasExpired() {
			key, err := w.writer.keys.FetchWriteKey(ctx)
			if err == nil {
				err = w.changeKey(key)
			}
			if err != nil {
				return nil, err
			}
			continue
		}
		if !w.shouldRepeatBegin(protocol.GetCode(err)) {
			return placement, err
		}
		if err := w.backoff.Wait(ctx); err != nil {
			return nil, err
		}
	}
}

func (w *chunkWrite) shouldRepeatBegin(code protocol.Code) bool {
	switch code {
	case protocol.Code_TOO_FEW_VOLUMES:
		return time.Since(w.startTime) < protocol.UnavailableTimeout
	case protocol.Code_SLOT_MOVING:
		// The caller repeats the put of an object itself, and has no second reference to the chunk of an upload.
		return w.description.Owner.UploadId != 0 && time.Since(w.startTime) < protocol.UnavailableTimeout
	case protocol.Code_OVERLOADED:
		return (w.followsAdmittedChunk() || w.retryCount > 0) && !w.hasExpired()
	default:
		return false
	}
}

// followsAdmittedChunk reports whether refusing the write would waste its upload's earlier chunks. It then waits
// instead.
func (w *chunkWrite) followsAdmittedChunk() bool {
	return w.description.Owner.ChunkIndex > 0
}

func (w *chunkWrite) runTransaction(ctx context.Context, placement *protocol.BeginResponse) (*protocol.Outcome, error) {
	w.writer.keepalives.Add(placement.TransactionId)
	defer w.writer.keepalives.Remove(placement.TransactionId)
	var votes []*protocol.Vote
	err := w.checkSender(ctx)
	if err == nil {
		votes, err = w.stage(ctx, placement)
		requesttrace.End(ctx, requesttrace.StageReplicas)
	}
	if err != nil {
		routing.NotifyLeader(w.writer.router, protocol.MethodAbort, &protocol.Abort{
			TransactionId: placement.TransactionId,
		})
		return nil, err
	}
	defer requesttrace.End(ctx, requesttrace.Commit)
	return w.commit(ctx, &protocol.Commit{
		TransactionId: placement.TransactionId, Votes: votes, Request: w.description.Request,
	})
}

// checkSender runs between Begin, which gives a put its position, and Stage, after which the leader may commit it by
// itself (R23). The chunk of an upload makes nothing visible, and leaves a truncated body to be reported as such.
func (w *chunkWrite) checkSender(ctx context.Context) error {
	if w.description.Owner.UploadId != 0 {
		return nil
	}
	return disconnect.Check(ctx)
}

func (w *chunkWrite) commit(ctx context.Context, request *protocol.Commit) (*protocol.Outcome, error) {
	for {
		outcome, err := w.writer.router.CallCommit(ctx, request)
		if outcome.GetCode() == protocol.Code_ABORTED || protocol.GetCode(err) == protocol.Code_ABORTED {
			return nil, fmt.Errorf("%w: the leader aborted %s",
				errTransactionFailed, protocol.FormatTransactionID(request.TransactionId))
		}
		if protocol.GetCode(err) == protocol.Code_OVERLOADED && !w.hasExpired() {
			if err = w.backoff.Wait(ctx); err == nil {
				continue
			}
		}
		w.mayCommit = true
		return outcome, err
	}
}

// prepareRetry returns nil to begin another transaction after failure, or the reason to give up.
func (w *chunkWrite) prepareRetry(ctx context.Context, failure error) error {
	w.retryCount++
	isRetryLimitReached := w.retryCount >= minTransactionCount && time.Since(w.startTime) >= protocol.UnavailableTimeout
	if !errors.Is(failure, errTransactionFailed) || isRetryLimitReached || w.hasExpired() {
		return failure
	}
	w.writer.retryCount.Add(1)
	if w.retryCount <= immediateRetryCount {
		return nil
	}
	return w.backoff.Wait(ctx)
}
