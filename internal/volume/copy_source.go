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
}

// readChunk also sets request.Stage.Seal, which the checksum of the chunk has verified.
func (r *copyReader) readChunk(ctx context.Context) (*buffer.Buffer, error) {
	if r.request.Size <= copyRangeBytes {
		return r.readRange(ctx, 0)
	}
	payload := buffer.Get(int(r.request.Size))
	for offset := 0; offset < payload.Len(); offset += copyRangeBytes {
		blocks, err := r.readRange(ctx, offset)
		if err != nil {
			payload.Release()
			return nil, err
		}
		copy(payload.Bytes()[offset:], blocks.Bytes())
		blocks.Release()
	}
	return payload, nil
}

// readRange tries each source once, and again after a broken connection.
func (r *copyReader) readRange(ctx context.Context, offset int) (_ *buffer.Buffer, err error) {
	v, byteCount := r.volume, min(int(r.request.Size)-offset, copyRangeBytes)
	window := v.readWindows.getWindow(r.sources)
	if err := window.acquireBytes(ctx, byteCount); err != nil {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "copy waited for other reads at offset %d: %v", offset, err)
	}
	defer func() { window.releaseBytes(byteCount, err == nil) }()
	for untried, retryCount := slices.Clone(r.sources), 0; len(untried) > 0; {
		source, startTime := v.slowSources.selectSource(untried), time.Now()
		blocks, err := v.readSourceRange(ctx, r.request, source, offset)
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
		if code := protocol.GetCode(err); code != protocol.Code_REPLICA_CORRUPT && code != protocol.Code_REPLICA_NOT_FOUND {
			v.slowSources.recordRead(source.Address, failedRangeDuration)
			continue
		}
		r.sources = slices.DeleteFunc(r.sources, isFailed)
		v.member.NotifyDamage(&protocol.MarkDamaged{
			VolumeId: source.Replica.GetVolumeId(),
			Replicas: []*protocol.OwnedReplica{{TransactionId: source.Replica.GetTransactionId(), Owner: r.request.Stage.Owner}},
		})
	}
	// A source's code is not passed on, because the caller would attribute it to this volume.
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "no source of the copy is readable: %v", r.failures)
}

// readSourceRange returns up to copyRangeBytes verified bytes from offset on.
func (v *volume) readSourceRange(
	ctx context.Context, request *protocol.CopyRequest, source *protocol.CopySource, offset int,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitUntilReadStalls(ctx, v.rpcClient.GetPeer(source.Address))
		cancel()
	}()
	read := &protocol.ReadRequest{
		ClusterId: request.Stage.ClusterId, VolumeId: source.Replica.GetVolumeId(),
		TransactionId: source.Replica.GetTransactionId(),
		IsCiphertext:  request.IsCiphertext, FirstBlock: uint32(offset / protocol.BlockBytes),
	}
	byteCount := int(request.Size) - offset
	if byteCount > copyRangeBytes {
		byteCount, read.BlockCount = copyRangeBytes, copyRangeBytes/protocol.BlockBytes
	}
	peer := v.rpcClient.GetPeer(source.Address).WithReplySize(byteCount)
	response, payload, err := protocol.MethodRead.CallWithPayload(ctx, peer, read, nil)
	if err != nil {
		if ctx.Err() != nil {
			err = fmt.Errorf("source %s %w at offset %d: %w", source.Address, errSourceStalled, offset, err)
		}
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
	request.Stage.Seal = protocol.BlockChecksums(response.BlockChecksums).GetSeal(int(request.Size))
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
