package client

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DeleteOptions configures [Client.Delete].
type DeleteOptions struct {
	// Condition refers to the version that VersionID names, if any, except for its IfLatestVersion.
	Condition Condition
	// VersionID, if not empty, selects a version or delete marker to remove permanently. If that is the key's latest,
	// the one before it becomes current.
	VersionID VersionID
	// IfUnversioned makes a delete with a VersionID fail with ErrBucketVersioned unless versioning is off.
	IfUnversioned bool
	// BypassGovernance lets a delete with a VersionID remove a version that has RetentionGovernance.
	BypassGovernance bool

	// ifOlderVersion, if not 0, is the version that must directly precede the one that VersionID names.
	ifOlderVersion Version
}

// DeleteResult describes the delete marker that a delete has added, or the version that it has removed.
type DeleteResult struct {
	// VersionID is empty if versioning is off and the delete has named no version.
	VersionID      VersionID
	IsDeleteMarker bool
}

// Delete removes key, or hides it behind a delete marker if the bucket has versioning. Without a condition, deleting an
// absent key or version succeeds. Deleting a version that Object Lock protects fails with [ErrLocked].
func (c *Client) Delete(ctx context.Context, bucket, key string, options *DeleteOptions) error {
	_, err := c.DeleteObject(ctx, bucket, key, options)
	return err
}

// DeleteObject is [Client.Delete] with a result.
func (c *Client) DeleteObject(
	ctx context.Context, bucket, key string, options *DeleteOptions,
) (_ DeleteResult, err error) {
	ctx, call := c.startCall(ctx, "Delete", bucket, key)
	defer call.end(&err)
	settings := getOptions(options)
	if err := cmp.Or(validateObjectName(bucket, key), settings.VersionID.validateIfSet()); err != nil {
		return DeleteResult{}, err
	}
	owner, target := &protocol.Owner{Bucket: bucket, Key: key}, newKeyTarget(bucket, key)
	if err := c.checkWriteAdmission(ctx, target, owner); err != nil {
		return DeleteResult{}, err
	}
	fields := settings.getIdentity(bucket, key)
	if replay.GetSignature(ctx) != nil {
		fields = append(fields, string(settings.VersionID)) // One request may delete both a key and its null version.
	}
	outcome, err := c.mutateOnce(ctx, target, owner, newDeleteMutation(bucket, key, settings), finalStep{
		fields: fields,
		confirm: func(ctx context.Context, _ string) (*protocol.Outcome, error) {
			return c.confirmDeletion(ctx, owner, settings)
		},
		checkCondition: func(ctx context.Context) error {
			return c.checkCurrentCondition(ctx, owner, settings.VersionID, encodeCondition(settings.Condition))
		},
	})
	result := DeleteResult{VersionID: VersionID(outcome.GetVersionId()), IsDeleteMarker: outcome.GetIsDeleteMarker()}
	return result, exportError(err)
}

// HasDeleteResult reports whether the cluster has stored the result of this delete under the idempotency token of ctx,
// so that a repetition would change nothing. It deletes nothing, and keeps that result for at least 12 more minutes.
func (c *Client) HasDeleteResult(ctx context.Context, bucket, key string, options *DeleteOptions) (bool, error) {
	token := getIdempotencyToken(ctx)
	if token == "" {
		return false, nil
	}
	requestID := getOptions(options).getIdentity(bucket, key).deriveRequestID(token)
	outcome, err := c.renewOutcome(ctx, newKeyTarget(bucket, key), requestID)
	return outcome != nil, exportError(err)
}

// getIdentity tells apart the deletes of one key that a token may cover, as in S3's DeleteObjects. It omits the null
// version, as the first release does, so a repetition is recognized whatever has been upgraded or enabled since.
func (o DeleteOptions) getIdentity(bucket, key string) identity {
	fields := identity{"Delete", bucket, key, o.Condition.IfMatch, strconv.FormatBool(o.Condition.IfAbsent)}
	if cmp.Or(o.VersionID, NullVersionID) != NullVersionID || o.Condition.comparesVersion() {
		fields = append(fields, string(o.VersionID), fmt.Sprint(o.Condition, o.IfUnversioned))
	}
	return fields
}

func newDeleteMutation(bucket, key string, options DeleteOptions) *protocol.Mutation {
	condition := encodeCondition(options.Condition)
	if options.VersionID == "" {
		return &protocol.Mutation{Operation: &protocol.Mutation_DeleteObject{
			DeleteObject: &protocol.DeleteObject{Bucket: bucket, Key: key, Condition: condition},
		}}
	}
	return &protocol.Mutation{Operation: &protocol.Mutation_DeleteVersion{DeleteVersion: &protocol.DeleteVersion{
		Bucket: bucket, Key: key, VersionId: string(options.VersionID), Condition: condition,
		IfUnversioned: options.IfUnversioned, IfOlderVersion: uint64(options.ifOlderVersion),
		BypassesGovernance: options.BypassGovernance,
	}}}
}
