package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/client/internal/splitter"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// A put of up to maxUnqueuedPutBytes does not wait behind parts and larger puts.
	maxUnqueuedPutBytes = 4 << 20
	// Beyond maxWaitingUtilization of the upload budget, a body of unknown size waits with its first chunk only if its
	// caller has a small share of such waiters. Beyond maxSharedWaitingUtilization, none waits.
	maxWaitingUtilization       = 0.5
	maxSharedWaitingUtilization = 0.75
)

// bodyRequest identifies the write of a body under an idempotency token.
type bodyRequest struct {
	fields identity
	// isCopy means that fields names the source. Otherwise the MD5 of the content completes the identity, and fields
	// alone is that of a link to it.
	isCopy  bool
	renewer *outcomeRenewer
	// sourceVersionID is the version from which a copy reads.
	sourceVersionID VersionID
}

// startContentRequest returns the request of a put or a part. The caller stops its renewer.
func (c *Client) startContentRequest(ctx context.Context, target cellTarget, fields ...string) bodyRequest {
	return bodyRequest{fields: fields, renewer: c.startRenewals(ctx, target, fields)}
}

// putBody is the content of an object or a part, together with the caller's checks of it.
type putBody struct {
	client *Client
	// owner is nil for a part.
	owner       *protocol.Owner
	request     bodyRequest
	splitter    *splitter.Splitter
	chunkCount  int
	expectedMD5 []byte
	verify      func() (Checksum, error)
	// destination is the object, or the upload of a part.
	destination *protocol.Owner
	// transfer is nil unless the body has passed the queue of a gateway's uploads.
	transfer *chunkio.Transfer
	// size and digests are set once readChunk has returned the last chunk.
	size    int64
	digests *protocol.Digests
	// contentHash tells the body from another with the same MD5. It is nil without a replay.Signature.
	contentHash *xxh3.Hasher
}

// openBody admits a write of destination, which is an object or the upload of a part. The caller closes the result.
func (c *Client) openBody(
	ctx context.Context, request bodyRequest, destination *protocol.Owner, reader io.Reader, options PutOptions,
) (*putBody, error) {
	if options.Size == -1 {
		options.Size = 0 // Other libraries write an unknown size that way.
	} else if options.Size < 0 {
		return nil, newErrorf(ErrInvalidArgument, "size %d is negative", options.Size)
	}
	if options.Size > MaxPartBytes {
		return nil, newErrorf(ErrTooLarge, "size %d exceeds the limit of %d bytes for one put or part",
			options.Size, int64(MaxPartBytes))
	}
	body := &putBody{
		expectedMD5: options.ExpectedMD5, verify: options.Verify, request: request, client: c, destination: destination,
	}
	if destination.UploadId == 0 {
		body.owner = destination
	}
	if err := body.admitTransfer(ctx, options.Size, options.Size); err != nil {
		return nil, err
	}
	if err := c.checkWriteAdmission(ctx, body.getTarget(), body.owner); err != nil {
		body.transfer.Close()
		return nil, err
	}
	if reader == nil {
		reader = bytes.NewReader(nil)
	}
	if request.renewer != nil {
		request.renewer.needsHold.Store(!request.isCopy && options.Size <= protocol.MaxChunkBytes)
	}
	if replay.GetSignature(ctx) != nil {
		body.contentHash = xxh3.New()
		options.Tee = io.MultiWriter(cmp.Or(options.Tee, io.Discard), body.contentHash)
	}
	body.splitter = c.allocator.NewSplitter(reader, options.Size, options.Tee)
	return body, nil
}

// getTarget selects the cell of the write.
func (b *putBody) getTarget() cellTarget {
	if b.request.renewer != nil {
		return b.request.renewer.getTarget()
	}
	return newKeyTarget(b.destination.Bucket, b.destination.Key)
}

// admitTransfer waits for the link once, if a body of minBytes is large enough. totalBytes is 0 if the size is unknown.
func (b *putBody) admitTransfer(ctx context.Context, minBytes, totalBytes int64) (err error) {
	if b.transfer != nil || minBytes <= memory.ExemptBytes || b.owner != nil && minBytes <= maxUnqueuedPutBytes {
		return nil
	}
	cell := b.client.cells.FindCell(b.getTarget())
	b.transfer, err = cell.writer.AdmitTransfer(ctx, chunkio.TransferRequest{
		Name: strings.Join(b.request.fields, "/"), UploadID: b.destination.UploadId, BodyBytes: totalBytes,
		HoldsChunk:          b.splitter != nil,
		WaitsOnlyBelowShare: b.splitter != nil && !b.client.uploadBudget.HasRoom(0, maxWaitingUtilization),
		MustNotWait:         b.splitter != nil && !b.client.uploadBudget.HasRoom(0, maxSharedWaitingUtilization),
	})
	return err
}

// admitUndeclaredTransfer makes a body of unknown size wait with its first chunk.
func (b *putBody) admitUndeclaredTransfer(ctx context.Context, chunk *splitter.Chunk) error {
	switch receivedBytes := b.splitter.CountSplitBytes(); {
	case b.chunkCount > 0:
		return nil
	case chunk.IsLast:
		return b.admitTransfer(ctx, receivedBytes, receivedBytes)
	default:
		return b.admitTransfer(ctx, receivedBytes, 0)
	}
}

func (b *putBody) close() {
	b.splitter.Close()
	b.transfer.Close()
}

// readChunk returns the next chunk, which the caller releases. It returns the last one only if every check passes.
func (b *putBody) readChunk(ctx context.Context) (*splitter.Chunk, error) {
	chunk, err := b.splitter.ReadChunk(ctx)
	requesttrace.End(ctx, requesttrace.Receive)
	if err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	if b.request.renewer != nil && b.splitter.CountSplitBytes() > protocol.MaxChunkBytes {
		b.request.renewer.needsHold.Store(false)
	}
	if err = b.admitUndeclaredTransfer(ctx, chunk); err != nil {
		chunk.Release()
		return nil, err
	}
	if b.chunkCount++; !chunk.IsLast {
		return chunk, nil
	}
	if err = b.checkDigests(); err == nil {
		err = b.recheckAdmission(ctx)
	}
	if err == nil {
		err = b.prepareOutcome(ctx)
	}
	if err != nil {
		chunk.Release()
		return nil, err
	}
	return chunk, nil
}

// recheckAdmission limits a write that a gateway has delayed after its only chunk. It exempts the write while others
// wait for its buffer, because the budget then limits the writes, and admission would wait for that same buffer.
func (b *putBody) recheckAdmission(ctx context.Context) error {
	if b.chunkCount > 1 || b.request.isCopy || b.client.uploadBudget.GetWaitingBytes() > 0 ||
		!admission.ResetStaleTicket(ctx) {
		return nil
	}
	return b.client.checkWriteAdmission(ctx, b.getTarget(), b.owner)
}

// getIdentity does not depend on how the body was divided into chunks, which may differ in a repetition.
func (b *putBody) getIdentity() identity {
	if b.request.isCopy {
		return b.request.fields
	}
	return append(slices.Clip(b.request.fields), string(b.digests.Md5))
}

// prepareOutcome checks that a slow write can still find an earlier outcome, and lets a slow repetition find its own.
// A body of one chunk that arrived quickly costs no call.
func (b *putBody) prepareOutcome(ctx context.Context) error {
	renewer := b.request.renewer
	if renewer == nil || b.chunkCount == 1 && time.Since(renewer.startTime) < outcomeRenewalInterval {
		return nil
	}
	if err := renewer.checkRenewals(); err != nil || b.request.isCopy {
		return err
	}
	if err := renewer.renewHeldOutcome(ctx, b.getIdentity()); err != nil {
		return err
	}
	return renewer.storeLink(ctx, b.request.fields, b.getIdentity())
}

func (b *putBody) checkDigests() error {
	size, md5, err := b.splitter.Finish()
	if err != nil {
		return err
	}
	if b.expectedMD5 != nil && !bytes.Equal(md5, b.expectedMD5) {
		return newErrorf(ErrBadDigest, "body has MD5 %x, expected %x", md5, b.expectedMD5)
	}
	var checksum Checksum
	if b.verify != nil {
		if checksum, err = b.verify(); err != nil {
			return callbackError{err}
		}
	}
	b.size, b.digests = size, encodeDigests(md5, checksum)
	// The leader would abort a transaction with invalid digests without a reason, and the client would retry it.
	return classifyError(ErrInvalidArgument, protocol.ValidateChecksum(b.digests))
}
