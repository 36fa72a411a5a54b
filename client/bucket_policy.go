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
	return c.mutateBucket(ctx, bucket, identity{"SetBucketPolicy", string(document)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketPolicy{SetBucketPolicy: change}})
}
