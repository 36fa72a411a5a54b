package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/zalvora/zalstore/internal/protocol"
)

const maxCopyAttempts = 8

// Copy stores one version of source as the new version of key. The bytes pass through the client, and the copy shares
// nothing with its source. It keeps the source's headers if options.Headers is nil, and the source's checksum if
// options.Verify is nil and that checksum covers exactly the copied content. options.Size is ignored.
//
// A copy of a key onto itself, which changes its headers, never restores content that was replaced or deleted
// meanwhile.
func (c *Client) Copy(
	ctx context.Context, bucket, key string, source CopySource, options *PutOptions,
) (ObjectInfo, error) {
	putOptions := getOptions(options)
	for attempt := range maxCopyAttempts {
		// A conflict is the final outcome of its attempt, so each attempt is a request of its own.
		fields := source.getIdentity("Copy", bucket, key, strconv.Itoa(attempt))
		info, err := c.copyVersion(ctx, fields, bucket, key, source, putOptions)
		_, isSourceRefusal := errors.AsType[sourceRefusalError](err)
		isConflict := protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED && !isSourceRefusal
		if !isConflict || !source.isInPlace(bucket, key, putOptions.Condition) {
			return info, err
		}
	}
	return ObjectInfo{}, newErrorf(ErrUnavailable,
		"key %q changed during each of %d attempts to copy it onto itself", key, maxCopyAttempts)
}

func (c *Client) copyVersion(
	ctx context.Context, fields identity, bucket, key string, source CopySource, options PutOptions,
) (ObjectInfo, error) {
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		stored, err := c.refuseCopy(ctx, fields, err)
		if err != nil {
			return ObjectInfo{}, err
		}
		return decodeObject(key, stored), nil
	}
	defer object.Close()
	options.Size = object.Length
	if options.Headers == nil {
		options.Headers = object.Headers
	}
	if options.Verify == nil && object.Length == object.Size && !object.Checksum.IsComposite {
		options.Verify = func() (Checksum, error) { return object.Checksum, nil }
	}
	if source.isInPlace(bucket, key, options.Condition) {
		options.Condition.IfMatch = object.ETag
	}
	info, err := c.put(ctx, fields, bucket, key, object, options)
	return info, exportError(err)
}

// CopyPart is [Client.PutPart] with one version of source as the body. options.Size is ignored.
func (c *Client) CopyPart(
	ctx context.Context, upload Upload, number int, source CopySource, options *PutOptions,
) (Part, error) {
	fields := source.getIdentity("CopyPart", upload.ID, strconv.Itoa(number))
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		stored, err := c.refuseCopy(ctx, fields, err)
		if err != nil {
			return Part{}, err
		}
		return decodePart(&protocol.Part{
			Number: uint32(number), Size: stored.GetSize(), Digests: stored.GetDigests(),
			ModifiedUnixMs: stored.GetModifiedUnixMs(),
		}), nil
	}
	defer object.Close()
	putOptions := getOptions(options)
	putOptions.Size = object.Length
	part, err := c.putPart(ctx, fields, upload, number, object, putOptions)
	return part, exportError(err)
}

// refuseCopy ends a copy whose source could not be opened because of sourceError. Under an idempotency token, another
// attempt may have applied or still be under way, so the log decides: the result is what that attempt stored, or an
// error.
func (c *Client) refuseCopy(ctx context.Context, fields identity, sourceError error) (*protocol.Object, error) {
	code := getSourceRefusalCode(sourceError)
	if code == protocol.Code_OK || getIdempotencyToken(ctx) == "" {
		return nil, sourceError
	}
	outcome, err := c.mutate(ctx, fields, protocol.NewSourceRefusal(code))
	if outcome.IsSourceRefusal() {
		return nil, sourceError
	}
	return outcome.GetObject(), exportError(err)
}

// getSourceRefusalCode returns Code_OK unless err is a final answer that depends on the state of the source.
func getSourceRefusalCode(err error) protocol.Code {
	_, isFromCallback := errors.AsType[callbackError](err)
	switch {
	case isFromCallback:
		return protocol.Code_PRECONDITION_FAILED
	case errors.Is(err, ErrBucketNotFound):
		return protocol.Code_BUCKET_NOT_FOUND
	case errors.Is(err, ErrKeyNotFound):
		return protocol.Code_KEY_NOT_FOUND
	case errors.Is(err, ErrInvalidRange):
		return protocol.Code_INVALID_ARGUMENT
	default:
		return protocol.Code_OK
	}
}

// isInPlace reports whether a copy to key replaces its own source without a condition on the source's version.
func (s CopySource) isInPlace(bucket, key string, condition Condition) bool {
	return bucket == s.Bucket && key == s.Key && (condition == Condition{} || condition == Condition{IfMatch: "*"})
}

// getIdentity appends the source to fields. It omits the content, which may change between repetitions.
func (s CopySource) getIdentity(fields ...string) identity {
	return append(fields, s.Bucket, s.Key, fmt.Sprint(s.Offset, s.Length, s.PartNumber))
}

func (s CopySource) getOptions() *GetOptions {
	s.OmitContent = false
	return &s.GetOptions
}
