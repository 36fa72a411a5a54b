package client

import (
	"cmp"
	"context"
	"io"
	"strconv"

	"github.com/zalvora/zalstore/internal/protocol"
)

// CreateUpload opens a multipart upload to key. It expires after 24 hours without activity.
func (c *Client) CreateUpload(ctx context.Context, bucket, key string, options *UploadOptions) (_ Upload, err error) {
	ctx, call := c.startCall(ctx, "CreateUpload", bucket, key)
	defer call.end(&err)
	settings := getOptions(options)
	headers, err := encodeTaggedHeaders(settings.Headers, settings.Tags)
	lock, lockErr := encodeLock(settings.Lock)
	if err = cmp.Or(validateObjectName(bucket, key), err, lockErr); err != nil {
		return Upload{}, err
	}
	target := newKeyTarget(bucket, key)
	if err := c.checkWriteAdmission(ctx, target, nil); err != nil {
		return Upload{}, err
	}
	reference, err := c.createUpload(ctx, target, identity{"CreateUpload", bucket, key}, &protocol.Upload{
		Bucket: bucket, Key: key, IsMultipart: true, Headers: headers, Condition: encodeCondition(settings.Condition),
		ChecksumAlgorithm: settings.ChecksumAlgorithm, ChecksumIsComposite: settings.ChecksumIsComposite, Lock: lock,
	})
	if err != nil {
		return Upload{}, exportError(err)
	}
	return Upload{Bucket: bucket, Key: key, ID: protocol.FormatUploadID(reference.UploadId)}, nil
}

func (c *Client) createUpload(
	ctx context.Context, target cellTarget, fields identity, upload *protocol.Upload,
) (*protocol.UploadReference, error) {
	outcome, err := c.mutate(ctx, target, fields, &protocol.Mutation{Operation: &protocol.Mutation_CreateUpload{
		CreateUpload: &protocol.CreateUpload{Upload: upload},
	}})
	if err != nil {
		return nil, err
	}
	return &protocol.UploadReference{Bucket: upload.Bucket, Key: upload.Key, UploadId: outcome.UploadId}, nil
}

// PutPart stores body as the part of upload with the given number, from 1 to MaxPartCount, and atomically replaces an
// earlier part of that number. Parts may be uploaded concurrently and in any order.
func (c *Client) PutPart(
	ctx context.Context, upload Upload, number int, body io.Reader, options *PutOptions,
) (_ Part, err error) {
	ctx, call := c.startCall(ctx, "PutPart", upload.Bucket, upload.Key)
	defer call.end(&err)
	request := c.startContentRequest(ctx, upload.getTarget(), "PutPart", upload.ID, strconv.Itoa(number))
	defer request.renewer.stop()
	part, err := c.putPart(ctx, request, upload, number, body, getOptions(options))
	return part, exportError(err)
}

func (c *Client) putPart(
	ctx context.Context, request bodyRequest, upload Upload, number int, reader io.Reader, options PutOptions,
) (Part, error) {
	reference, err := encodeUpload(upload)
	if err = cmp.Or(validatePartNumber(number), err); err != nil {
		return Part{}, err
	}
	if len(options.Headers)+len(options.Tags) > 0 || options.Condition != (Condition{}) {
		return Part{}, newErrorf(ErrInvalidArgument, "part %d has %d headers, %d tags and the condition %+v, expected none",
			number, len(options.Headers), len(options.Tags), options.Condition)
	}
	body, err := c.openBody(ctx, request, getUploadOwner(reference), reader, options)
	if err != nil {
		return Part{}, err
	}
	defer body.close()
	first, err := body.readChunk(ctx)
	if err != nil {
		return Part{}, err
	}
	var outcome *protocol.Outcome
	part := partWriter{client: c, upload: reference, number: uint32(number), body: body}
	if err = part.write(ctx, first); err == nil {
		fields := body.getIdentity()
		finish := func(ctx context.Context) (*protocol.Outcome, error) {
			return part.finish(ctx, fields, getUploadOwner(reference))
		}
		step := finalStep{fields: fields, send: finish, callID: part.formatCallID(part.partID), confirm: part.confirmPart}
		outcome, err = c.runFinalStep(ctx, part.getTarget(), step)
	}
	if err != nil {
		part.abort(ctx, err)
		if outcome, err = body.findFinishedPart(ctx, err); err != nil {
			return Part{}, err
		}
	}
	outcome.Object = cmp.Or(outcome.Object, &protocol.Object{Size: uint64(body.size), Digests: body.digests})
	result := decodeWrittenPart(number, outcome)
	result.SourceVersionID = body.getSourceVersionID(outcome)
	return result, nil
}

// findFinishedPart returns failure, unless the part's upload has ended after an earlier attempt under the same
// idempotency token. It reads the rest of the body, whose MD5 identifies that attempt.
func (b *putBody) findFinishedPart(ctx context.Context, failure error) (*protocol.Outcome, error) {
	token := getIdempotencyToken(ctx)
	if token == "" || isFromCaller(failure) || protocol.GetCode(failure) != protocol.Code_UPLOAD_NOT_FOUND {
		return nil, failure
	}
	for b.digests == nil && !b.request.isCopy {
		chunk, err := b.readChunk(ctx)
		if err != nil {
			return nil, failure
		}
		chunk.Release()
	}
	outcome, err := b.client.renewOutcome(ctx, b.getTarget(), b.getIdentity().deriveRequestID(token))
	if outcome == nil {
		return nil, cmp.Or(err, failure)
	}
	return outcome, getOutcomeError(outcome)
}

func decodeWrittenPart(number int, outcome *protocol.Outcome) Part {
	part := decodePart(&protocol.Part{
		Number: uint32(number), Size: outcome.Object.GetSize(), Digests: outcome.Object.GetDigests(),
		ModifiedUnixMs: outcome.ModifiedUnixMs,
	})
	part.SourceVersionID = VersionID(outcome.SourceVersionId)
	return part
}

// AbortUpload discards an open upload and its parts. It never affects an object.
func (c *Client) AbortUpload(ctx context.Context, upload Upload) (err error) {
	ctx, call := c.startCall(ctx, "AbortUpload", upload.Bucket, upload.Key)
	defer call.end(&err)
	reference, err := encodeUpload(upload)
	if err == nil {
		err = c.checkWriteAdmission(ctx, upload.getTarget(), nil)
	}
	if err == nil {
		fields := identity{"AbortUpload", upload.Bucket, upload.Key, upload.ID}
		_, err = c.mutateInOrder(ctx, upload.getTarget(), fields, getUploadOwner(reference),
			newAbortUploadMutation(reference))
	}
	return exportError(err)
}

// getTarget selects the cell of the upload, which moves with its key.
func (u Upload) getTarget() cellTarget {
	return newKeyTarget(u.Bucket, u.Key)
}

// getUploadOwner names the queue of the mutations that change an upload's parts.
func getUploadOwner(upload *protocol.UploadReference) *protocol.Owner {
	return &protocol.Owner{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId}
}

func newAbortUploadMutation(upload *protocol.UploadReference) *protocol.Mutation {
	return &protocol.Mutation{
		Operation: &protocol.Mutation_AbortUpload{AbortUpload: &protocol.AbortUpload{Upload: upload}},
	}
}

func validatePartNumber(number int) error {
	if number < 1 || number > MaxPartCount {
		return newErrorf(ErrInvalidArgument, "part number is %d, expected 1 to %d", number, MaxPartCount)
	}
	return nil
}

func parseUploadID(text string) (uint64, bool) {
	id, err := strconv.ParseUint(text, 16, 64)
	return id, err == nil && protocol.FormatUploadID(id) == text
}

func encodeUpload(upload Upload) (*protocol.UploadReference, error) {
	if err := validateObjectName(upload.Bucket, upload.Key); err != nil {
		return nil, err
	}
	id, ok := parseUploadID(upload.ID)
	if !ok {
		return nil, newErrorf(ErrUploadNotFound, "upload %q does not exist", upload.ID)
	}
	return &protocol.UploadReference{Bucket: upload.Bucket, Key: upload.Key, UploadId: id}, nil
}
