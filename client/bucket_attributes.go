package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/zalvora/zalstore/internal/protocol"
)

// MaxBucketTagCount is S3's limit. The keys and values have the limits of an object's tags.
const MaxBucketTagCount = 50

// PublicAccessBlock has the settings of S3's public access block.
type PublicAccessBlock struct {
	// BlockPublicACLs makes gateways refuse the ACL public-read. IgnorePublicACLs changes nothing, because no ACL grants
	// access.
	BlockPublicACLs, IgnorePublicACLs bool
	// BlockPublicPolicy refuses every new policy with [ErrPublicAccessBlocked].
	BlockPublicPolicy bool
	// RestrictPublicBuckets keeps every key private, whatever the bucket's policy says.
	RestrictPublicBuckets bool
}

// BucketEncryption holds the options that gateways report with a bucket's default encryption. They change nothing:
// every object is encrypted, and none with a customer's key.
type BucketEncryption struct {
	IsBucketKeyEnabled, BlocksCustomerKeys bool
}

// SetBucketTags replaces the tags of a bucket.
func (c *Client) SetBucketTags(ctx context.Context, bucket string, tags map[string]string) error {
	encoded, err := encodeBucketTags(tags)
	if err != nil {
		return err
	}
	change := &protocol.SetBucketTags{Bucket: bucket, Tags: encoded}
	return c.mutateBucket(ctx, bucket, appendTagIdentity(identity{"SetBucketTags"}, encoded),
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketTags{SetBucketTags: change}})
}

// SetPublicAccessBlock replaces the bucket's block. nil removes it. Every get that begins after the call has returned
// obeys the change.
func (c *Client) SetPublicAccessBlock(ctx context.Context, bucket string, block *PublicAccessBlock) error {
	change, fields := &protocol.SetPublicAccessBlock{Bucket: bucket}, identity{"SetPublicAccessBlock"}
	if block != nil {
		change.Block = &protocol.PublicAccessBlock{
			BlocksPublicAcls: block.BlockPublicACLs, IgnoresPublicAcls: block.IgnorePublicACLs,
			BlocksPublicPolicy: block.BlockPublicPolicy, RestrictsPublicBuckets: block.RestrictPublicBuckets,
		}
		fields = append(fields, fmt.Sprint(*block))
	}
	return c.mutateBucket(ctx, bucket, fields,
		&protocol.Mutation{Operation: &protocol.Mutation_SetPublicAccessBlock{SetPublicAccessBlock: change}})
}

// SetBucketEncryption replaces BucketInfo.Encryption.
func (c *Client) SetBucketEncryption(ctx context.Context, bucket string, options BucketEncryption) error {
	change := &protocol.SetBucketEncryption{Bucket: bucket, Encryption: &protocol.BucketEncryption{
		IsBucketKeyEnabled: options.IsBucketKeyEnabled, BlocksCustomerKeys: options.BlocksCustomerKeys,
	}}
	return c.mutateBucket(ctx, bucket, identity{"SetBucketEncryption", fmt.Sprint(options)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketEncryption{SetBucketEncryption: change}})
}

// SetOwnershipControls replaces BucketInfo.HasOwnershipControls.
func (c *Client) SetOwnershipControls(ctx context.Context, bucket string, hasOwnershipControls bool) error {
	change := &protocol.SetOwnershipControls{Bucket: bucket, IsDeleted: !hasOwnershipControls}
	return c.mutateBucket(ctx, bucket, identity{"SetOwnershipControls", strconv.FormatBool(hasOwnershipControls)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetOwnershipControls{SetOwnershipControls: change}})
}

func encodeBucketTags(tags map[string]string) (encoded []*protocol.BucketTag, err error) {
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		encoded = append(encoded, &protocol.BucketTag{Key: key, Value: tags[key]})
	}
	return encoded, validateTags(tags, MaxBucketTagCount)
}

func appendTagIdentity(fields identity, tags []*protocol.BucketTag) identity {
	for _, tag := range tags {
		fields = append(fields, tag.Key, tag.Value)
	}
	return fields
}

func (i *BucketInfo) decodeAttributes(bucket *protocol.Bucket) {
	if len(bucket.Tags) > 0 {
		i.Tags = make(map[string]string, len(bucket.Tags))
	}
	for _, tag := range bucket.Tags {
		i.Tags[tag.Key] = tag.Value
	}
	if block := bucket.PublicAccessBlock; block != nil {
		i.PublicAccessBlock = &PublicAccessBlock{
			BlockPublicACLs: block.BlocksPublicAcls, IgnorePublicACLs: block.IgnoresPublicAcls,
			BlockPublicPolicy: block.BlocksPublicPolicy, RestrictPublicBuckets: block.RestrictsPublicBuckets,
		}
	}
	i.Encryption = BucketEncryption{
		IsBucketKeyEnabled: bucket.Encryption.GetIsBucketKeyEnabled(),
		BlocksCustomerKeys: bucket.Encryption.GetBlocksCustomerKeys(),
	}
	i.HasOwnershipControls = !bucket.LacksOwnershipControls
}
