package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/protocol"
)

// unusedVersionID has a transaction ID that no leader assigns.
var unusedVersionID = strings.Repeat("f", protocol.VersionIDLength)

// readSettledVersion is readVersion that first aborts the key's undecided puts, as a write would (R4), so that no
// abandoned one replaces the result (R23).
func (c *Client) readSettledVersion(
	ctx context.Context, owner *protocol.Owner, id VersionID,
) (*protocol.Object, error) {
	target := newKeyTarget(owner.Bucket, owner.Key)
	_, err := c.mutateInOrder(ctx, target, nil, owner, &protocol.Mutation{Operation: &protocol.Mutation_DeleteVersion{
		DeleteVersion: &protocol.DeleteVersion{Bucket: owner.Bucket, Key: owner.Key, VersionId: unusedVersionID},
	}})
	if err != nil {
		return nil, err
	}
	return c.readVersion(ctx, owner, id)
}

// readVersion returns the version of owner with id, which may be a delete marker, or nil if there is none.
func (c *Client) readVersion(ctx context.Context, owner *protocol.Owner, id VersionID) (*protocol.Object, error) {
	response, _, err := c.lookUpObject(ctx, &protocol.LookupRequest{
		Bucket: owner.Bucket, Key: owner.Key, VersionId: string(id), OmitChunks: true, AcceptsDeleteMarker: true,
	})
	if code := protocol.GetCode(err); code == protocol.Code_KEY_NOT_FOUND || code == protocol.Code_VERSION_NOT_FOUND {
		return nil, nil
	}
	return response.GetObject(), err
}

func isObject(version *protocol.Object) bool {
	return version != nil && !version.IsDeleteMarker
}

// checkETagCondition evaluates IfAbsent and IfMatch against version, which may be nil.
func checkETagCondition(key string, version *protocol.Object, condition *protocol.Condition) error {
	etag := protocol.FormatETag(version.GetDigests().GetMd5(), version.GetPartCount())
	switch expected := condition.GetIfMatch(); {
	case isObject(version) && condition.GetIfAbsent():
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "key %q already exists", key)
	case expected != "" && !isObject(version):
		return protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "key %q does not exist", key)
	case expected != "" && expected != "*" && expected != etag:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "key %q has ETag %q, expected %.64q", key, etag, expected)
	default:
		return nil
	}
}

// checkCurrentCondition is the finalStep.checkCondition of a put or a delete. condition may be nil.
func (c *Client) checkCurrentCondition(
	ctx context.Context, owner *protocol.Owner, id VersionID, condition *protocol.Condition,
) error {
	if condition == nil {
		return nil
	}
	version, err := c.readVersion(ctx, owner, id)
	return cmp.Or(err, checkETagCondition(owner.Key, version, condition))
}

func (b *putBody) hasDigests(digests *protocol.Digests) bool {
	return bytes.Equal(digests.GetMd5(), b.digests.Md5) && bytes.Equal(digests.GetChecksum(), b.digests.Checksum) &&
		digests.GetChecksumAlgorithm() == b.digests.ChecksumAlgorithm
}

// confirmObject is the finalStep.confirm of a put or a copy.
func (p *objectPut) confirmObject(ctx context.Context, _ string) (*protocol.Outcome, error) {
	current, err := p.client.readSettledVersion(ctx, p.getOwner(), "")
	if err == nil {
		err = checkETagCondition(p.key, current, p.condition)
	}
	if err != nil || !isObject(current) || current.PartCount > 0 || !p.body.hasDigests(current.Digests) ||
		!hasRequestedLock(current.Lock, p.lock) ||
		!maps.Equal(decodeHeadersInto(nil, current.Headers), decodeHeadersInto(nil, p.headers)) {
		return nil, err
	}
	if isEqual, err := p.hasEqualContent(ctx, current); !isEqual {
		return nil, err
	}
	return &protocol.Outcome{Object: current, VersionId: current.VersionId}, nil
}

// hasEqualContent reads current, because MD5 has known collisions. It returns false if that is unreadable or has been
// replaced.
func (p *objectPut) hasEqualContent(ctx context.Context, current *protocol.Object) (bool, error) {
	contentHash := xxh3.New()
	object, err := p.client.Get(ctx, p.bucket, p.key, nil)
	if err == nil {
		defer object.Close()
		if object.version != current.Version {
			return false, nil
		}
		_, err = io.Copy(contentHash, object)
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnreadable) {
		return false, nil
	}
	return err == nil && contentHash.Sum128() == p.body.contentHash.Sum128(), err
}

// formatCallID returns the finalStep.callID of the attempt with partID, if that has the content of w. A part cannot be
// read, so its stored call ID is what tells it from another with the same MD5.
func (w *partWriter) formatCallID(partID uint64) string {
	if w.body.contentHash == nil {
		return ""
	}
	return fmt.Sprintf("%x/%x", partID, w.body.contentHash.Sum128().Bytes())
}

// confirmPart is the finalStep.confirm of a part.
func (w *partWriter) confirmPart(ctx context.Context, appliedCallID string) (*protocol.Outcome, error) {
	result, err := w.client.runAdmittedQuery(ctx, w.getTarget(), &protocol.Query{Operation: &protocol.Query_ListParts{
		ListParts: &protocol.ListParts{Upload: w.upload, StartAfterNumber: w.number - 1, Limit: 1},
	}})
	if err != nil || len(result.Parts) == 0 || w.formatCallID(result.Parts[0].PartId) != appliedCallID ||
		!w.body.hasDigests(result.Parts[0].Digests) {
		return nil, err
	}
	return &protocol.Outcome{ModifiedUnixMs: result.Parts[0].ModifiedUnixMs}, nil
}

// confirmDeletion is the finalStep.confirm of a delete.
func (c *Client) confirmDeletion(
	ctx context.Context, owner *protocol.Owner, options DeleteOptions,
) (*protocol.Outcome, error) {
	version, err := c.readSettledVersion(ctx, owner, options.VersionID)
	if err == nil {
		err = checkETagCondition(owner.Key, version, encodeCondition(options.Condition))
	}
	switch {
	case err != nil || isObject(version) || version != nil && options.VersionID != "":
		return nil, err
	case version != nil:
		return &protocol.Outcome{VersionId: version.VersionId, IsDeleteMarker: true}, nil
	default:
		return &protocol.Outcome{VersionId: string(options.VersionID)}, nil
	}
}

// confirmTags is the finalStep.confirm of change.
func (c *Client) confirmTags(ctx context.Context, change *protocol.SetObjectTags) (*protocol.Outcome, error) {
	owner := &protocol.Owner{Bucket: change.Bucket, Key: change.Key}
	version, err := c.readSettledVersion(ctx, owner, VersionID(change.VersionId))
	if err != nil || !isObject(version) || decodeHeadersInto(nil, version.Headers)[protocol.TagsHeader] != change.Tags {
		return nil, err
	}
	return &protocol.Outcome{VersionId: version.VersionId}, nil
}
