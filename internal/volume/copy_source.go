package volume

import (
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// copyRangeBytes bounds one read from a source, so that a slow link shows progress within protocol.CopyStepTimeout.
const copyRangeBytes = 8 * protocol.BlockBytes

// readSource also sets request.Stage.Seal, which the checksum of the chunk has verified.
func (v *volume) readSource(
	ctx context.Context, request *protocol.CopyRequest, source *protocol.CopySource,
) (*buffer.Buffer, error) {
	if request.Size <= copyRangeBytes {
		return v.readSourceRange(ctx, request, source, 0)
	}
	payload := buffer.Get(int(request.Size))
	for offset := 0; offset < payload.Len(); offset += copyRangeBytes {
		blocks, err := v.readSourceRange(ctx, request, source, offset)
		if err != nil {
			payload.Release()
			return nil, err
		}
		copy(payload.Bytes()[offset:], blocks.Bytes())
		blocks.Release()
	}
	return payload, nil
}

// readSourceRange returns up to copyRangeBytes verified bytes from offset on.
func (v *volume) readSourceRange(
	ctx context.Context, request *protocol.CopyRequest, source *protocol.CopySource, offset int,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		v.waitUntilSourceStalls(ctx, source.Address)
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
			err = fmt.Errorf("source %s timed out at offset %d: %w", source.Address, offset, err)
		}
		return nil, err
	}
	v.sourceReplyTimes.Store(source.Address, time.Now())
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

// waitUntilSourceStalls returns when ctx is done, or when address has answered no read for protocol.CopyStepTimeout.
// A read may take longer while it is queued behind those of other copies.
func (v *volume) waitUntilSourceStalls(ctx context.Context, address string) {
	for delay := protocol.CopyStepTimeout; delay > 0 && async.Sleep(ctx, delay); {
		value, _ := v.sourceReplyTimes.Load(address)
		replyTime, _ := value.(time.Time)
		delay = time.Until(replyTime.Add(protocol.CopyStepTimeout))
	}
}
