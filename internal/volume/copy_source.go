package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// copyRangeBytes bounds one read from a source, and so what a copy reads from a slow source before it changes.
	copyRangeBytes = 8 * protocol.BlockBytes
	// minSourceProgressBytes exceeds the pongs that a source with a hung disk sends in protocol.CopyStepTimeout.
	minSourceProgressBytes = 1 << 10
	sourceCheckInterval    = time.Second
	// maxRangeRetryCount bounds the repeated reads of one range. A congested link can starve a connection until it closes.
	maxRangeRetryCount = 4
)

var errSourceStalled = errors.New("timed out")

// copyReader reads one chunk in ranges. Each is verified by itself, so it may come from any source.
type copyReader struct {
	volume  *volume
	request *protocol.CopyRequest
	// sources omits the replicas that this copy has found damaged.
	sources  []*protocol.CopySource
	failures error
	// table is set by each successful read.
	table protocol.BlockChecksums
}

func (v *volume) newCopyReader(request *protocol.CopyRequest) *copyReader {
	return &copyReader{volume: v, request: request, sources: slices.Clone(request.Sources)}
}

// readFromReplicas returns the chunk and its table. The checksum of the chunk has verified both.
func (v *volume) readFromReplicas(
	ctx context.Context, request *protocol.CopyRequest,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	r, end := v.newCopyReader(request), int(request.Size)
	if end <= copyRangeBytes {
		payload, err := r.readRange(ctx, 0, end)
		return payload, r.table, err
	}
	payload := buffer.Get(end)
	for offset := 0; offset < end; offset += copyRangeBytes {
		blocks, err := r.readRange(ctx, offset, min(end-offset, copyRangeBytes))
		if err != nil {
			payload.Release()
			return nil, nil, err
		}
		copy(payload.Bytes()[offset:], blocks.Bytes())
		blocks.Release()
	}
	return payload, r.table, nil
}

func (r *copyReader) readRange(ctx context.Context, offset, byteCount int) (*buffer.Buffer, error) {
	return r.trySources(ctx, byteCount, func(ctx context.Context, source *protocol.CopySource) (*buffer.Buffer, error) {
		return r.readSourceRange(ctx, source, offset, byteCount)
	})
}

// sourceRead returns verified bytes from source.
type sourceRead func(ctx context.Context, source *protocol.CopySource) (*buffer.Buffer, error)

// trySources tries read, which transfers about byteCount bytes, with each source once, and again after a broken
// connection.
func (r *copyReader) trySources(ctx context.Context, byteCount int, read sourceRead) (_ *buffer.Buffer, err error) {
	v := r.volume
	window, windowBytes := v.readWindows.getWindow(r.sources), min(byteCount, minReadWindowBytes)
	if err := window.acquireBytes(ctx, windowBytes); err != nil {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "copy waited for other reads: %v", err)
	}
	defer func() { window.releaseBytes(windowBytes, err == nil) }()
	for untried, retryCount := slices.Clone(r.sources), 0; len(untried) > 0; {
		source, startTime := v.slowSources.selectSource(untried), time.Now()
		blocks, err := v.readUntilStall(ctx, source, read)
		if err == nil {
			v.slowSources.recordRead(source.Address, time.Since(startTime))
			return blocks, nil
		}
		if r.failures = errors.Join(r.failures, err); ctx.Err() != nil {
			break
		}
		isFailed := func(other *protocol.CopySource) bool { return other == source }
		isBroken := protocol.GetCode(err) == protocol.Code_OUTCOME_UNKNOWN && !errors.Is(err, errSourceStalled)
		if isBroken && retryCount < maxRangeRetryCount {
			retryCount++
		} else {
			untried = slices.DeleteFunc(untried, isFailed)
		}
		if !protocol.IsDamage(err) {
			v.slowSources.recordRead(source.Address, failedRangeDuration)
			continue
		}
		r.sources = slices.DeleteFunc(r.sources, isFailed)
		v.reportDamagedSource(source.Replica, r.request.Stage.Owner)
	}
	// A source's code is not passed on, because the caller would attribute it to this volume.
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "no source of the copy is readable: %v", r.failures)
}

func (v *volume) reportDamagedSource(source *protocol.Replica, owner *protocol.Owner) {
	v.member.NotifyDamage(&protocol.MarkDamaged{
		VolumeId: source.GetVolumeId(),
		Replicas: []*protocol.OwnedReplica{{TransactionId: source.GetTransactionId(), Owner: owner}},
	})
}

// readUntilStall cancels read once source has stalled. Its error then wraps errSourceStalled.
func (v *volume) readUntilStall(
	ctx context.Context, source *protocol.CopySource, read sourceRead,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitUntilReadStalls(ctx, v.rpcClient.GetPeer(source.Address))
		cancel()
	}()
	payload, err := read(ctx, source)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("source %s %w: %w", source.Address, errSourceStalled, err)
	}
	return payload, err
}

// readSourceRange returns byteCount verified bytes from offset on.
func (r *copyReader) readSourceRange(
	ctx context.Context, source *protocol.CopySource, offset, byteCount int,
) (*buffer.Buffer, error) {
	v, request := r.volume, r.request
	read := &protocol.ReadRequest{
		ClusterId: request.Stage.ClusterId, VolumeId: source.Replica.GetVolumeId(),
		TransactionId: source.Replica.GetTransactionId(),
		IsCiphertext:  request.IsCiphertext, FirstBlock: uint32(offset / protocol.BlockBytes),
	}
	if offset+byteCount < int(request.Size) {
		read.BlockCount = uint32(byteCount / protocol.BlockBytes)
	}
	peer := v.rpcClient.GetPeer(source.Address).WithReplySize(byteCount)
	response, payload, err := protocol.MethodRead.CallWithPayload(ctx, peer, read, nil)
	if err != nil {
		return nil, err
	}
	err = protocol.VerifyBlocks(request.Stage.Checksum, response.BlockChecksums, int(read.FirstBlock), payload.Bytes())
	if err == nil && payload.Len() != byteCount {
		err = protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "source %s returned %d bytes, expected %d",
			source.Address, payload.Len(), byteCount)
	}
	if err != nil {
		payload.Release()
		return nil, err
	}
	r.table = response.BlockChecksums
	return payload, nil
}

// waitUntilReadStalls returns when ctx is done, when source has sent no data for protocol.CopyStepTimeout, or when it
// has sent more than can be queued before a read that starts now.
func waitUntilReadStalls(ctx context.Context, source rpc.Peer) {
	var totalBytes, progressBytes uint64
	var silence time.Duration
	for previousCount := source.CountReceivedBytes(); async.Sleep(ctx, sourceCheckInterval); {
		count := source.CountReceivedBytes()
		totalBytes, previousCount = totalBytes+count-min(count, previousCount), count
		if silence += sourceCheckInterval; totalBytes-progressBytes >= minSourceProgressBytes {
			progressBytes, silence = totalBytes, 0
		}
		if silence >= protocol.CopyStepTimeout || totalBytes > 2*maxCopyBytes {
			return
		}
	}
}
