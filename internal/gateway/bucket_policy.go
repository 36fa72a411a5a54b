package gateway

import (
	"net/http"
	"strconv"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// readBucketWithPolicy fails unless the bucket of r has a policy.
func (h *handler) readBucketWithPolicy(r *request) (client.BucketInfo, error) {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err == nil && bucket.Policy == nil {
		err = s3error.NoSuchBucketPolicy.Errorf("the bucket %q has no policy", r.bucket)
	}
	return bucket, err
}

func (h *handler) getBucketPolicy(r *request) error {
	bucket, err := h.readBucketWithPolicy(r)
	if err != nil {
		return err
	}
	r.setHeader("Content-Type", "application/json")
	r.setHeader("Content-Length", strconv.Itoa(len(bucket.Policy)))
	r.sendStatus(http.StatusOK)
	_, err = r.writer.Write(bucket.Policy)
	return err
}

func (h *handler) getBucketPolicyStatus(r *request) error {
	if _, err := h.readBucketWithPolicy(r); err != nil {
		return err
	}
	return r.sendResult("PolicyStatus", struct{ IsPublic bool }{true}) // No other policy is supported.
}

func (h *handler) putBucketPolicy(r *request) error {
	document, err := r.readPayload(maxConfigurationDocumentBytes)
	if err != nil {
		return err
	}
	if len(document) == 0 {
		return s3error.MalformedPolicy.Errorf("the request has no body, expected a policy")
	}
	return r.sendNoContent(h.client.SetBucketPolicy(r.ctx, r.bucket, document))
}

func (h *handler) deleteBucketPolicy(r *request) error {
	return r.sendNoContent(h.client.SetBucketPolicy(r.ctx, r.bucket, nil))
}
