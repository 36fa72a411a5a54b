package client

import (
	"context"
	"errors"

	"github.com/zalvora/zalstore/client/internal/policy"
	"github.com/zalvora/zalstore/internal/protocol"
)

// SetPublicPrefixes replaces the bucket's policy by one that lets anyone get the keys with one of prefixes through a
// gateway. The prefix "" matches every key. Without prefixes, it removes the policy.
func (c *Client) SetPublicPrefixes(ctx context.Context, bucket string, prefixes ...string) error {
	if len(prefixes) == 0 {
		return c.SetBucketPolicy(ctx, bucket, nil)
	}
	document, err := policy.Format(bucket, prefixes)
	if err != nil {
		return classifyError(ErrInvalidPolicy, err)
	}
	return c.SetBucketPolicy(ctx, bucket, document)
}

// SetBucketPolicy replaces the bucket's policy by an S3 policy document. nil removes it. The document may only allow
// s3:GetObject to everyone on prefixes of this bucket; any other fails with [ErrInvalidPolicy] or
// [ErrUnsupported]. Every get that begins after the call has returned obeys the change.
func (c *Client) SetBucketPolicy(ctx context.Context, bucket string, document []byte) (err error) {
	if err := validateBucketName(bucket); err != nil {
		return err
	}
	change := &protocol.SetBucketPolicy{Bucket: bucket}
	if document != nil {
		if change.Policy, err = policy.Parse(bucket, document); errors.Is(err, errors.ErrUnsupported) {
			return classifyError(ErrUnsupported, err)
		} else if err != nil {
			return classifyError(ErrInvalidPolicy, err)
		}
	}
	if err := c.requireClusterVersion1(ctx, "a bucket policy"); err != nil {
		return err
	}
	return c.mutateBucket(ctx, bucket, identity{"SetBucketPolicy", string(document)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketPolicy{SetBucketPolicy: change}})
}

var errUnconfirmedPolicy = protocol.Errorf(protocol.Code_NOT_PUBLIC, "the cluster has no bucket policies")

// confirmPublicLookup returns the error of a lookup with IsPublicOnly. A coordinator of the first release ignores that
// field, so its answers must reveal nothing.
func (c *Client) confirmPublicLookup(ctx context.Context, response *protocol.LookupResponse, err error) error {
	switch code := protocol.GetCode(err); {
	case err == nil && !response.IsPublic, code == protocol.Code_BUCKET_NOT_FOUND:
		return errUnconfirmedPolicy
	case code == protocol.Code_KEY_NOT_FOUND:
		if version, err := c.router.GetClusterVersion(ctx, protocol.ClusterVersion1); err != nil {
			return err
		} else if version < protocol.ClusterVersion1 {
			return errUnconfirmedPolicy
		}
	}
	return err
}
