package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/base/bucketlisting"
	"github.com/zalvora/zalstore/internal/protocol"
)

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name    string
	Created time.Time
	// ObjectCount and Bytes describe the bucket's objects. Bytes is -1 until it has been counted after an upgrade from
	// the first release.
	ObjectCount, Bytes int64
	Versioning         Versioning
	Lock               BucketLock
	// Noncurrent describes the earlier versions and the delete markers, which ObjectCount and Bytes omit.
	Noncurrent VersionCounts
	// CORS is the value last given to SetBucketCORS.
	CORS []byte
	// Policy is the bucket's S3 policy document, or nil. Anyone may get the keys that have one of PublicPrefixes.
	Policy         []byte
	PublicPrefixes []string
	Notifications  []NotificationRule
	// PublicAccessBlock is nil if the bucket has none. With RestrictPublicBuckets, PublicPrefixes is empty.
	PublicAccessBlock *PublicAccessBlock
	Tags              map[string]string
	Encryption        BucketEncryption
	// HasOwnershipControls makes gateways report BucketOwnerEnforced, which holds in any case.
	HasOwnershipControls bool
}

// BucketOptions holds the settings with which a bucket is created. They need cluster version 3.
type BucketOptions struct {
	Tags map[string]string
	// EnablesLock enables Object Lock and versioning, which cannot be undone.
	EnablesLock bool
}

// CreateBucket creates an empty bucket, or fails with [ErrBucketExists]. The name follows S3's rules.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	return c.CreateBucketWithOptions(ctx, bucket, BucketOptions{})
}

// CreateBucketWithOptions is [Client.CreateBucket] that applies options atomically with the creation.
func (c *Client) CreateBucketWithOptions(ctx context.Context, bucket string, options BucketOptions) error {
	tags, err := encodeBucketTags(options.Tags)
	if err != nil {
		return err
	}
	if strings.Contains(bucket, ".-") || strings.Contains(bucket, "-.") {
		// The first release accepted such names, so only their creation is refused.
		if _, err := c.GetBucket(bucketlisting.WithoutUsage(ctx), bucket); errors.Is(err, ErrBucketNotFound) {
			return newErrorf(ErrInvalidBucketName, "bucket name %q has a hyphen next to a period", bucket)
		} else if err != nil {
			return err
		}
	}
	fields := appendTagIdentity(identity{"CreateBucket"}, tags)
	if options.EnablesLock {
		fields = append(fields, "EnablesLock")
	}
	return c.mutateBucket(ctx, bucket, fields,
		&protocol.Mutation{Operation: &protocol.Mutation_CreateBucket{
			CreateBucket: &protocol.CreateBucket{Bucket: bucket, Tags: tags, EnablesLock: options.EnablesLock},
		}})
}

// DeleteBucket removes a bucket and aborts its open uploads, or fails with [ErrBucketNotEmpty].
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	return c.deleteBucket(ctx, &protocol.DeleteBucket{Bucket: bucket})
}

// DeleteUnversionedBucket is [Client.DeleteBucket] that fails with [ErrBucketVersioned] unless versioning is off. That
// check is atomic with the deletion.
func (c *Client) DeleteUnversionedBucket(ctx context.Context, bucket string) error {
	return c.deleteBucket(ctx, &protocol.DeleteBucket{Bucket: bucket, IfUnversioned: true})
}

func (c *Client) deleteBucket(ctx context.Context, deletion *protocol.DeleteBucket) error {
	return c.mutateBucket(ctx, deletion.Bucket, identity{"DeleteBucket"},
		&protocol.Mutation{Operation: &protocol.Mutation_DeleteBucket{DeleteBucket: deletion}})
}

// SetBucketCORS stores the CORS configuration that gateways apply to a bucket. nil removes it.
func (c *Client) SetBucketCORS(ctx context.Context, bucket string, configuration []byte) error {
	return c.mutateBucket(ctx, bucket, identity{"SetBucketCORS", string(configuration)}, &protocol.Mutation{
		Operation: &protocol.Mutation_SetBucketCors{
			SetBucketCors: &protocol.SetBucketCORS{Bucket: bucket, CorsConfiguration: configuration},
		},
	})
}

func (c *Client) mutateBucket(ctx context.Context, bucket string, fields identity, mutation *protocol.Mutation) error {
	if err := validateBucketName(bucket); err != nil {
		return err
	}
	owner, target := &protocol.Owner{Bucket: bucket}, newKeyTarget(bucket, "")
	if err := c.checkWriteAdmission(ctx, target, nil); err != nil {
		return err
	}
	_, err := c.mutateOnce(ctx, target, owner, mutation, finalStep{fields: append(fields, bucket)})
	return exportError(err)
}

// GetBucket describes a bucket, or fails with [ErrBucketNotFound]. Its counts need every cell that owns slots.
func (c *Client) GetBucket(ctx context.Context, bucket string) (BucketInfo, error) {
	if err := validateBucketName(bucket); err != nil {
		return BucketInfo{}, err
	}
	result, err := c.queryBuckets(ctx, &protocol.Query{Operation: &protocol.Query_GetBucket{
		GetBucket: &protocol.GetBucket{Bucket: bucket, IncludeUsage: !bucketlisting.OmitsUsage(ctx)},
	}})
	if err != nil {
		return BucketInfo{}, exportError(err)
	}
	return decodeBucket(result.Buckets[0]), nil
}

// ListBuckets returns all buckets in order of name.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	queryPage := func(last *protocol.Bucket) (*protocol.QueryResult, error) {
		request := &protocol.ListBuckets{
			Page: &protocol.Page{StartAfter: last.GetName()}, IncludeUsage: !bucketlisting.OmitsUsage(ctx),
			OmitCors: bucketlisting.OmitsConfiguration(ctx),
		}
		return c.queryBuckets(ctx, &protocol.Query{Operation: &protocol.Query_ListBuckets{ListBuckets: request}})
	}
	buckets, err := queryAllPages(queryPage, (*protocol.QueryResult).GetBuckets)
	return convertSlice(buckets, decodeBucket), exportError(err)
}

// queryBuckets adds up the usage in all cells, unless ctx omits it. Any cell can then answer.
func (c *Client) queryBuckets(ctx context.Context, query *protocol.Query) (*protocol.QueryResult, error) {
	query.AcceptsUndelivered = bucketlisting.AcceptsUndelivered(ctx)
	if bucketlisting.OmitsUsage(ctx) {
		return c.querySetting(ctx, query)
	}
	results, err := c.broadcastQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	total := results[0]
	for _, result := range results[1:] {
		if result.IsTruncated {
			total.IsTruncated = true
			total.Buckets = slices.DeleteFunc(total.Buckets, func(bucket *protocol.Bucket) bool {
				return bucket.Name > getLast(result.Buckets).Name
			})
		}
		protocol.AddBucketUsage(total.Buckets, result.Buckets)
	}
	return total, nil
}

func decodeBucket(bucket *protocol.Bucket) BucketInfo {
	info := BucketInfo{
		Name: bucket.Name, Created: time.UnixMilli(bucket.CreatedUnixMs), CORS: bucket.CorsConfiguration,
		Policy: bucket.Policy.GetDocument(), PublicPrefixes: bucket.GetPublicPrefixes(), ObjectCount: -1, Bytes: -1,
	}
	info.decodeAttributes(bucket)
	info.Versioning, info.Lock = Versioning(bucket.Versioning), decodeBucketLock(bucket.Lock)
	if rules := bucket.Notifications.GetRules(); len(rules) > 0 {
		info.Notifications = convertSlice(rules, decodeNotificationRule)
	}
	if bucket.Usage != nil {
		info.ObjectCount = int64(bucket.Usage.ObjectCount)
		info.Noncurrent = VersionCounts{
			ObjectCount: int(bucket.Usage.NoncurrentCount), DeleteMarkerCount: int(bucket.Usage.DeleteMarkerCount),
			Bytes: int64(bucket.Usage.NoncurrentBytes),
		}
	}
	if bucket.Usage.GetHasBytes() {
		info.Bytes = int64(bucket.Usage.Bytes)
	}
	return info
}
