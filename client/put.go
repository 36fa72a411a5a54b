package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkcache"
	"github.com/zalvora/zalstore/client/internal/splitter"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Put stores body, up to its io.EOF, as the new version of key. The version becomes visible atomically, and only if
// the whole body has been read and verified. An error of body is returned wrapped. A nil body is empty.
func (c *Client) Put(
	ctx context.Context, bucket, key string, body io.Reader, options *PutOptions,
) (_ ObjectInfo, err error) {
	ctx, call := c.startCall(ctx, "Put", bucket, key)
	defer call.end(&err)
	request, settings := c.startContentRequest(ctx, newKeyTarget(bucket, key), "Put", bucket, key), getOptions(options)
	defer request.renewer.stop()
	info, err := c.put(ctx, request, bucket, key, body, settings, encodeCondition(settings.Condition))
	return info, exportError(err)
}

// objectPut is one call of Put.
type objectPut struct {
	client      *Client
	bucket, key string
	headers     []*protocol.Header
	condition   *protocol.Condition
	lock        *protocol.ObjectLock
	body        *putBody
}

// put uses condition instead of options.Condition.
func (c *Client) put(
	ctx context.Context, request bodyRequest, bucket, key string, reader io.Reader, options PutOptions,
	condition *protocol.Condition,
) (ObjectInfo, error) {
	headers, err := encodeTaggedHeaders(options.Headers, options.Tags)
	lock, lockErr := encodeLock(options.Lock)
	if err = cmp.Or(validateObjectName(bucket, key), err, lockErr); err != nil {
		return ObjectInfo{}, err
	}
	body, err := c.openBody(ctx, request, &protocol.Owner{Bucket: bucket, Key: key}, reader, options)
	if err != nil {
		return ObjectInfo{}, err
	}
	defer body.close()
	put := objectPut{client: c, bucket: bucket, key: key, headers: headers, condition: condition, lock: lock, body: body}
	outcome, err := put.run(ctx)
	if err != nil {
		return ObjectInfo{}, err
	}
	if outcome.Object != nil {
		info := decodeWrittenObject(key, outcome)
		info.SourceVersionID = body.getSourceVersionID(outcome)
		return info, nil
	}
	return ObjectInfo{
		Key: key, Size: body.size, ETag: protocol.FormatETag(body.digests.Md5, 0),
		Modified: time.UnixMilli(outcome.ModifiedUnixMs), Checksum: decodeChecksum(body.digests),
		Version: decodeVersion(outcome.Version), VersionID: VersionID(outcome.VersionId),
	}, nil
}

func (p *objectPut) run(ctx context.Context) (*protocol.Outcome, error) {
	switch first, err := p.body.readChunk(ctx); {
	case err != nil:
		return nil, err
	case !first.IsLast:
		return p.writeUpload(ctx, first)
	case first.Payload == nil:
		return p.client.mutateOnce(ctx, p.body.getTarget(), p.getOwner(),
			&protocol.Mutation{Operation: &protocol.Mutation_PutEmptyObject{
				PutEmptyObject: &protocol.PutEmptyObject{
					Bucket: p.bucket, Key: p.key, Digests: p.body.digests, Headers: p.headers, Condition: p.condition, Lock: p.lock,
				},
			}}, p.newFinalStep(nil))
	default:
		defer first.Release()
		return p.runFinalStep(ctx, func(ctx context.Context) (*protocol.Outcome, error) {
			return p.writeSingleChunk(ctx, first.Payload)
		})
	}
}

func (p *objectPut) runFinalStep(
	ctx context.Context, send func(context.Context) (*protocol.Outcome, error),
) (*protocol.Outcome, error) {
	return p.client.runFinalStep(ctx, p.body.getTarget(), p.newFinalStep(send))
}

func (p *objectPut) newFinalStep(send func(context.Context) (*protocol.Outcome, error)) finalStep {
	return finalStep{
		fields: p.body.getIdentity(), send: send, confirm: p.confirmObject,
		checkCondition: func(ctx context.Context) error {
			return p.client.checkCurrentCondition(ctx, p.getOwner(), "", p.condition)
		},
	}
}

func (p *objectPut) getOwner() *protocol.Owner {
	return &protocol.Owner{Bucket: p.bucket, Key: p.key}
}

func (p *objectPut) writeSingleChunk(ctx context.Context, payload *buffer.Buffer) (*protocol.Outcome, error) {
	ctx, target := p.body.transfer.Attach(ctx), p.body.getTarget()
	description := &protocol.ChunkWrite{
		Owner: p.getOwner(), Headers: p.headers, Condition: p.condition, Digests: p.body.digests,
		DescribesObject: p.body.request.isCopy, Lock: p.lock,
	}
	write := p.client.startWrite(ctx, target, description.Owner, payload.Len())
	var clock requestClock
	var stored chunkcache.Segment
	outcome, err := callOwner(ctx, p.client, target, func(cell *cellClient) (outcome *protocol.Outcome, err error) {
		description.Request, err = clock.prepareRequest(ctx, cell, description.Request, p.body.getIdentity(), payload.Len())
		if err != nil {
			return nil, err
		}
		stored = chunkcache.Segment{CellID: cell.cacheID, End: payload.Len()}
		outcome, stored.Chunk, err = cell.writeChunk(ctx, description, payload.Retain())
		return outcome, err
	})
	if write.end(outcome, err); err == nil {
		p.client.cache.Add(stored, payload) // New photos are the likeliest to be read.
	}
	return outcome, err
}

// writeUpload stores a body of several chunks as an upload with one part. It releases first.
func (p *objectPut) writeUpload(ctx context.Context, first *splitter.Chunk) (*protocol.Outcome, error) {
	upload, err := p.client.createUpload(ctx, p.body.getTarget(), nil,
		&protocol.Upload{Bucket: p.bucket, Key: p.key, Headers: p.headers, Lock: p.lock})
	if err != nil {
		first.Release()
		return nil, protocol.WithoutEffect(err)
	}
	var outcome *protocol.Outcome
	part := partWriter{client: p.client, upload: upload, number: 1, body: p.body}
	if err = part.write(ctx, first); err == nil {
		_, err = part.finish(ctx, nil, nil)
	}
	if err == nil {
		description := &protocol.Upload{Bucket: p.bucket, Key: p.key, UploadId: upload.UploadId, Headers: p.headers}
		err = p.client.writeCompletionRecord(ctx, part.cell, description, []*protocol.Part{
			{Number: part.number, PartId: part.partID, Size: uint64(p.body.size), Digests: p.body.digests},
		})
	}
	if err = protocol.WithoutEffect(err); err == nil {
		outcome, err = p.runFinalStep(ctx, func(ctx context.Context) (*protocol.Outcome, error) {
			return part.mutateUnderLease(ctx, p.body.getIdentity(), p.getOwner(),
				&protocol.Mutation{Operation: &protocol.Mutation_CompleteUpload{
					CompleteUpload: &protocol.CompleteUpload{
						Upload: upload, PartIds: []uint64{part.partID}, Digests: p.body.digests, Condition: p.condition,
					},
				}})
		})
	}
	if err != nil {
		p.client.cleanUp(ctx, part.getTarget(), err, newAbortUploadMutation(upload))
	}
	if protocol.GetCode(err) == protocol.Code_UPLOAD_NOT_FOUND && !isFromCaller(err) {
		// The lease expired or the bucket was deleted. The caller knows of no upload.
		err = protocol.WithCode(protocol.Code_UNAVAILABLE, err)
	}
	return outcome, err
}

// writeUploadChunk commits payload in the cell that has the upload of owner. It takes over the reference to payload.
func (c *Client) writeUploadChunk(
	ctx context.Context, cell *cellClient, owner *protocol.Owner, payload *buffer.Buffer,
) (outcome *protocol.Outcome, err error) {
	write := c.startWrite(ctx, cellTarget{Pinned: cell}, owner, payload.Len())
	defer func() { write.end(outcome, err) }()
	description := &protocol.ChunkWrite{Owner: owner}
	if description.Request, err = cell.newRequest(ctx, nil, payload.Len()); err != nil {
		payload.Release()
		return nil, err
	}
	outcome, _, err = cell.writeChunk(ctx, description, payload)
	return outcome, err
}

// writeChunk completes description and commits payload. An outcome other than Code_OK is returned as an error.
// It takes over the reference to payload.
func (c *cellClient) writeChunk(
	ctx context.Context, description *protocol.ChunkWrite, payload *buffer.Buffer,
) (*protocol.Outcome, *protocol.Chunk, error) {
	description.SourceVersionId = getStoredSourceVersion(ctx, description.Request)
	outcome, chunk, err := c.writer.Write(ctx, description, payload)
	if err != nil {
		return nil, nil, err
	}
	return outcome, chunk, getOutcomeError(outcome)
}
