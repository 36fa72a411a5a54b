package client

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/zalvora/zalstore/internal/protocol"
)

const maxCopyAttempts = 8

// Copy stores one version of source as the new version of key. The bytes pass through the client, and the copy shares
// nothing with its source. It keeps the source's headers if options.Headers is nil, its tags if options.Tags is nil,
// and its checksum if options.Verify is nil and that checksum covers exactly the copied content. options.Size is
// ignored.
//
// A copy of a key onto itself, which changes its headers, never restores a version that was replaced or deleted
// meanwhile. It starts over instead, after calling the Reset method of options.Tee, or fails with [ErrUnavailable] if
// that has none. With the VersionID of an earlier version, the copy restores that version.
func (c *Client) Copy(
	ctx context.Context, bucket, key string, source CopySource, options *PutOptions,
) (_ ObjectInfo, err error) {
	ctx, call := c.startCall(ctx, "Copy", bucket, key)
	defer call.end(&err)
	ctx = protocol.WithWriteOrigin(ctx, protocol.WriteOrigin_ORIGIN_COPY)
	job := objectCopy{client: c, bucket: bucket, key: key, source: source, options: getOptions(options)}
	attempts, firstIndex, err := job.listAttempts(ctx)
	if err != nil {
		return ObjectInfo{}, exportError(err)
	}
	renewer := c.startRenewals(ctx, job.getTarget(), attempts...)
	defer renewer.stop()
	for _, fields := range attempts[firstIndex:] {
		info, err := job.runAttempt(ctx, bodyRequest{fields: fields, isCopy: true, renewer: renewer})
		if !job.isConflict(err) {
			return info, exportError(err)
		}
	}
	return ObjectInfo{}, newErrorf(ErrUnavailable,
		"key %q changed during each of %d attempts to copy it onto itself", key, maxCopyAttempts)
}

// objectCopy is one call of Copy.
type objectCopy struct {
	client      *Client
	bucket, key string
	source      CopySource
	options     PutOptions
	// hasUsedTee means that an earlier attempt may have written to options.Tee.
	hasUsedTee bool
	// replacesSource means that the attempt's source is the current version of its destination.
	replacesSource bool
}

// getTarget selects the cell of the destination.
func (j *objectCopy) getTarget() cellTarget {
	return newKeyTarget(j.bucket, j.key)
}

func (j *objectCopy) isInPlace() bool {
	return j.bucket == j.source.Bucket && j.key == j.source.Key &&
		cmp.Or(j.source.VersionID, NullVersionID) == NullVersionID
}

// listAttempts returns the identities of the attempts. A conflict is the final outcome of its attempt, so each one is a
// request of its own. Those before firstIndex belong to earlier calls under the same token that had only conflicts.
func (j *objectCopy) listAttempts(ctx context.Context) (attempts []identity, firstIndex int, _ error) {
	if !j.isInPlace() {
		return []identity{j.source.getIdentity("Copy", j.bucket, j.key, "0")}, 0, nil
	}
	for token := getIdempotencyToken(ctx); ; firstIndex += maxCopyAttempts {
		for range maxCopyAttempts {
			attempts = append(attempts, j.source.getIdentity("Copy", j.bucket, j.key, strconv.Itoa(len(attempts))))
		}
		if token == "" {
			return attempts, 0, nil
		}
		outcome, err := j.client.renewOutcome(ctx, j.getTarget(), getLast(attempts).deriveRequestID(token))
		if outcome == nil || !j.isConflict(getOutcomeError(outcome)) {
			return attempts, firstIndex, err
		}
	}
}

// isSourceCurrent is false for a copy that is meant to restore a version.
func (j *objectCopy) isSourceCurrent(ctx context.Context) (bool, error) {
	if !j.isInPlace() || j.source.VersionID == "" {
		return j.isInPlace(), nil
	}
	current, err := j.client.Head(ctx, j.bucket, j.key)
	if _, isMarker := errors.AsType[*DeleteMarkerError](err); errors.Is(err, ErrNotFound) {
		return !isMarker, nil
	}
	return cmp.Or(current.VersionID, NullVersionID) == NullVersionID, err
}

// isGuardedByETag reports whether the caller's condition leaves room for the source's ETag.
func (j *objectCopy) isGuardedByETag() bool {
	return j.options.Condition == Condition{} || j.options.Condition == Condition{IfMatch: "*"}
}

// isConflict reports whether err is the refusal of the condition that newCondition adds to the caller's.
func (j *objectCopy) isConflict(err error) bool {
	_, isSourceRefusal := errors.AsType[sourceRefusalError](err)
	if !j.isInPlace() || j.options.Condition.comparesVersion() || isSourceRefusal || isFromCaller(err) {
		return false
	}
	code := protocol.GetCode(err)
	return code == protocol.Code_VERSION_CHANGED || code == protocol.Code_PRECONDITION_FAILED && j.isGuardedByETag()
}

func (j *objectCopy) runAttempt(ctx context.Context, request bodyRequest) (ObjectInfo, error) {
	if err := j.prepareTee(ctx, request.fields); err != nil {
		return ObjectInfo{}, err
	}
	var err error
	if j.replacesSource, err = j.isSourceCurrent(ctx); err != nil {
		return ObjectInfo{}, err
	}
	object, err := j.client.Get(ctx, j.source.Bucket, j.source.Key, j.source.getOptions())
	if err != nil {
		outcome, err := j.client.refuseCopy(ctx, j.getTarget(), request.fields, err)
		if err != nil {
			return ObjectInfo{}, err
		}
		info := decodeWrittenObject(j.key, outcome)
		info.SourceVersionID = VersionID(outcome.SourceVersionId)
		return info, nil
	}
	defer object.Close()
	request.sourceVersionID = object.VersionID
	ctx = withSourceVersion(ctx, object.VersionID)
	options := j.options
	options.Size = object.Length
	if options.Headers == nil {
		options.Headers = object.Headers
	} else if tags := object.Headers[protocol.TagsHeader]; tags != "" {
		options.Headers = replaceTagsHeader(options.Headers, tags)
	}
	if options.Verify == nil && object.Length == object.Size && !object.Checksum.IsComposite {
		options.Verify = func() (Checksum, error) { return object.Checksum, nil }
	}
	j.hasUsedTee = true
	return j.client.put(ctx, request, j.bucket, j.key, object, options, j.newCondition(object))
}

// prepareTee returns nil if options.Tee is ready to receive the content of the attempt that fields identifies.
func (j *objectCopy) prepareTee(ctx context.Context, fields identity) error {
	resetter, canReset := j.options.Tee.(interface{ Reset() })
	switch token := getIdempotencyToken(ctx); {
	case j.options.Tee == nil || !j.isInPlace():
	case canReset && j.hasUsedTee:
		resetter.Reset()
	case j.hasUsedTee:
		return newErrorf(ErrUnavailable,
			"key %q changed while it was copied onto itself, and the Tee of type %T has no Reset method", j.key,
			j.options.Tee)
	case !canReset && token != "":
		// Every repetition would otherwise use up its Tee on the attempt that had the first conflict.
		outcome, err := j.client.renewOutcome(ctx, j.getTarget(), fields.deriveRequestID(token))
		if outcome != nil && j.isConflict(getOutcomeError(outcome)) {
			return getOutcomeError(outcome)
		}
		return err
	}
	return nil
}

// newCondition returns the caller's condition. For a copy in place, it also requires that the key still has source.
func (j *objectCopy) newCondition(source *Object) *protocol.Condition {
	condition := encodeCondition(j.options.Condition)
	switch {
	case !j.replacesSource:
		return condition
	case source.version != 0:
		return &protocol.Condition{
			IfMatch: condition.GetIfMatch(), IfAbsent: condition.GetIfAbsent(),
			IfVersion:       cmp.Or(condition.GetIfVersion(), source.version),
			IfLatestVersion: condition.GetIfLatestVersion(),
			IfTagsHash:      protocol.HashTags(source.Headers[protocol.TagsHeader]),
		}
	case j.isGuardedByETag():
		return &protocol.Condition{IfMatch: source.ETag}
	default:
		return condition
	}
}

// CopyPart is [Client.PutPart] with one version of source as the body. options.Size is ignored.
func (c *Client) CopyPart(
	ctx context.Context, upload Upload, number int, source CopySource, options *PutOptions,
) (_ Part, err error) {
	ctx, call := c.startCall(ctx, "CopyPart", upload.Bucket, upload.Key)
	defer call.end(&err)
	fields := source.getIdentity("CopyPart", upload.ID, strconv.Itoa(number))
	request := bodyRequest{fields: fields, isCopy: true, renewer: c.startRenewals(ctx, upload.getTarget(), fields)}
	defer request.renewer.stop()
	object, err := c.Get(ctx, source.Bucket, source.Key, source.getOptions())
	if err != nil {
		outcome, err := c.refuseCopy(ctx, upload.getTarget(), fields, err)
		if err != nil {
			return Part{}, err
		}
		return decodeWrittenPart(number, outcome), nil
	}
	defer object.Close()
	request.sourceVersionID = object.VersionID
	ctx = withSourceVersion(ctx, object.VersionID)
	putOptions := getOptions(options)
	putOptions.Size = object.Length
	part, err := c.putPart(ctx, request, upload, number, object, putOptions)
	return part, exportError(err)
}
