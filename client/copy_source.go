package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// refuseCopy ends a copy whose source could not be opened because of sourceError. Under an idempotency token, another
// attempt may have applied or still be under way, so the log decides: the result is the outcome of that attempt, or an
// error. target is the destination.
func (c *Client) refuseCopy(
	ctx context.Context, target cellTarget, fields identity, sourceError error,
) (*protocol.Outcome, error) {
	code := getSourceRefusalCode(sourceError)
	if code == protocol.Code_OK || getIdempotencyToken(ctx) == "" {
		return nil, sourceError
	}
	outcome, err := c.mutate(ctx, target, fields, protocol.NewSourceRefusal(code))
	if outcome.IsSourceRefusal() {
		return nil, sourceError
	}
	return outcome, exportError(err)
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
	case errors.Is(err, ErrVersionNotFound):
		return protocol.Code_VERSION_NOT_FOUND
	case errors.Is(err, ErrVersionIsDeleteMarker):
		return protocol.Code_VERSION_IS_DELETE_MARKER
	case errors.Is(err, ErrInvalidRange):
		return protocol.Code_INVALID_ARGUMENT
	default:
		return protocol.Code_OK
	}
}

// getIdentity appends the source to fields. It omits the content, which may change between repetitions.
func (s CopySource) getIdentity(fields ...string) identity {
	if s.VersionID != "" && s.VersionID != NullVersionID { // The first release omits the null version.
		fields = append(fields, string(s.VersionID))
	}
	return append(fields, s.Bucket, s.Key, fmt.Sprint(s.Offset, s.Length, s.PartNumber))
}

func (s CopySource) getOptions() *GetOptions {
	s.OmitContent = false
	return &s.GetOptions
}

type sourceVersionKey struct{}

// withSourceVersion returns a context under which a copy stores the ID of the version that it has read with its
// outcome, where a repetition that has read another version finds it.
func withSourceVersion(ctx context.Context, id VersionID) context.Context {
	if id == "" || getIdempotencyToken(ctx) == "" {
		return ctx
	}
	return context.WithValue(ctx, sourceVersionKey{}, string(id))
}

// getStoredSourceVersion returns the version of withSourceVersion, or "" for a request that is an internal step.
func getStoredSourceVersion(ctx context.Context, request *protocol.Request) (id string) {
	if request.HasIdempotencyToken {
		id, _ = ctx.Value(sourceVersionKey{}).(string)
	}
	return id
}

// getSourceVersionID returns the version that the copy with outcome has read. An outcome from before cluster version 2
// names none, and may be that of an earlier attempt, so the version of this one counts only if it has the same content.
func (b *putBody) getSourceVersionID(outcome *protocol.Outcome) VersionID {
	if outcome.SourceVersionId != "" || !bytes.Equal(outcome.Object.GetDigests().GetMd5(), b.digests.GetMd5()) {
		return VersionID(outcome.SourceVersionId)
	}
	return b.request.sourceVersionID
}
