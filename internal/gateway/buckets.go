package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"math"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// owner is the one account that owns everything in a cluster.
type owner struct {
	ID          string
	DisplayName string
}

var clusterOwner = &owner{ID: "zalstore", DisplayName: "zalstore"}

type createBucketConfiguration struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint may name any region, like a signature.
	LocationConstraint string
	Tags               tagSet
	Unsupported        []xmlElement `xml:",any"`
}

func (h *handler) createBucket(r *request) error {
	var configuration createBucketConfiguration
	text, err := r.readPayload(maxConfigurationDocumentBytes)
	if err == nil && len(text) > 0 {
		err = decodeXML(text, &configuration)
	}
	if errors.Is(err, s3error.MalformedXML) || errors.Is(err, s3error.MaxMessageLengthExceeded) {
		// A virtual-hosted PutObject for an unconfigured domain has the same form as CreateBucket.
		cause := translateError(err)
		return cause.Code.Errorf("CreateBucket: %s; if the host %q names a bucket, configure the gateway's domain or use "+
			"path-style addressing",
			cause.Message, r.Host)
	}
	if err := cmp.Or(err, rejectElements(configuration.Unsupported)); err != nil {
		return err
	}
	var options client.BucketOptions
	if options.Tags, err = collectTags(configuration.Tags.Tags); err != nil {
		return err
	}
	if options.EnablesLock, err = r.parseBucketLockHeader(); err != nil {
		return err
	}
	// S3 refuses to create a bucket of the caller's again in every region but its first. A success would also claim that
	// the options took effect.
	acceptsExisting := h.region == DefaultRegion && len(options.Tags) == 0 && !options.EnablesLock
	err = h.client.CreateBucketWithOptions(r.ctx, r.bucket, options)
	if err != nil && (!errors.Is(err, client.ErrBucketExists) || !acceptsExisting) {
		return err
	}
	r.setHeader("Location", "/"+r.bucket)
	return nil
}

func (h *handler) deleteBucket(r *request) error {
	defer h.corsCache.Invalidate(r.bucket)
	denial := r.accessKey.checkAccess(r.getResource(), accessAdminister)
	if denial == nil {
		return r.sendNoContent(h.client.DeleteBucket(r.ctx, r.bucket))
	}
	// Deleting an empty bucket and creating it again would turn its versioning off.
	err := h.client.DeleteUnversionedBucket(r.ctx, r.bucket)
	if errors.Is(err, client.ErrBucketVersioned) {
		err = denial
	}
	return r.sendNoContent(err)
}

// getBucket is getBucketConfiguration for a request that only needs to know whether the bucket exists, or its CORS
// rules. It keeps working if a cell fails during a change of the bucket.
func (h *handler) getBucket(ctx context.Context, bucket string) (client.BucketInfo, error) {
	return h.getBucketConfiguration(bucketlisting.WithUndelivered(ctx), bucket)
}

// getBucketConfiguration reads settings that hold in every cell, which any one cell can answer.
func (h *handler) getBucketConfiguration(ctx context.Context, bucket string) (client.BucketInfo, error) {
	return h.client.GetBucket(bucketlisting.WithoutUsage(ctx), bucket)
}

func (h *handler) headBucket(r *request) error {
	r.setHeader("X-Amz-Bucket-Region", h.region)
	_, err := h.getBucket(r.ctx, r.bucket)
	return err
}

func (h *handler) getBucketLocation(r *request) error {
	if _, err := h.getBucket(r.ctx, r.bucket); err != nil {
		return err
	}
	location := h.region
	if location == DefaultRegion {
		location = ""
	}
	return r.sendResult("LocationConstraint", location)
}

type bucketEntry struct {
	Name         string
	CreationDate string
	BucketRegion string
}

type listBucketsResult struct {
	Owner   *owner
	Buckets struct {
		Entries []bucketEntry `xml:"Bucket"`
	}
	Prefix            string `xml:",omitempty"`
	ContinuationToken string `xml:",omitempty"`
}

// listBuckets lists the buckets for which the access key has a grant. The continuation token is the last listed name.
func (h *handler) listBuckets(r *request) error {
	limit, err := r.parseIntParameter("max-buckets", math.MaxInt32)
	if err != nil {
		return err
	} else if limit == 0 {
		return s3error.InvalidArgument.Errorf("max-buckets is 0, expected at least 1")
	}
	ctx := bucketlisting.WithUndelivered(bucketlisting.WithoutUsage(bucketlisting.WithoutConfiguration(r.ctx)))
	buckets, err := h.client.ListBuckets(ctx)
	if err != nil {
		return err
	}
	if cmp.Or(r.query.Get("bucket-region"), h.region) != h.region {
		buckets = nil
	}
	result := listBucketsResult{Owner: clusterOwner, Prefix: r.query.Get("prefix")}
	startAfter := r.query.Get("continuation-token")
	var entries []bucketEntry
	for _, bucket := range buckets {
		if bucket.Name <= startAfter || !strings.HasPrefix(bucket.Name, result.Prefix) ||
			!r.accessKey.hasAccess(resource{bucket: bucket.Name}, accessLocate) {
			continue
		}
		if len(entries) == limit {
			result.ContinuationToken = entries[limit-1].Name
			break
		}
		entries = append(entries,
			bucketEntry{Name: bucket.Name, CreationDate: formatXMLTime(bucket.Created), BucketRegion: h.region})
	}
	result.Buckets.Entries = entries
	return r.sendResult("ListAllMyBucketsResult", result)
}
