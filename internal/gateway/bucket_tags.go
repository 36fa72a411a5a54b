package gateway

import (
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func (h *handler) getBucketTagging(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if len(bucket.Tags) == 0 {
		return s3error.NoSuchTagSet.Errorf("the bucket %q has no tags", r.bucket)
	}
	return r.sendTags(bucket.Tags)
}

func (h *handler) putBucketTagging(r *request) error {
	tags, err := r.readTags()
	if err != nil {
		return err
	}
	return r.sendNoContent(h.client.SetBucketTags(r.ctx, r.bucket, tags))
}

func (h *handler) deleteBucketTagging(r *request) error {
	return r.sendNoContent(h.client.SetBucketTags(r.ctx, r.bucket, nil))
}
