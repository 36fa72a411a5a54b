package gateway

import (
	"github.com/zalvora/zalstore/internal/gateway/lifecyclexml"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// maxLifecycleDocumentBytes admits 1,000 rules.
	maxLifecycleDocumentBytes = 1 << 20
	// transitionSizeHeader affects only transitions. Some tools state S3's default in every put, and read it back.
	transitionSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionSize = "all_storage_classes_128K"
)

func (h *handler) getBucketLifecycle(r *request) error {
	lifecycle, err := h.client.GetLifecycle(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if len(lifecycle.Rules) == 0 {
		return s3error.NoSuchLifecycleConfiguration.Errorf("the bucket %q has no lifecycle configuration", r.bucket)
	}
	r.setHeader(transitionSizeHeader, defaultTransitionSize)
	return r.sendResult("LifecycleConfiguration", lifecyclexml.NewConfiguration(lifecycle))
}

func (h *handler) putBucketLifecycle(r *request) error {
	var configuration lifecyclexml.Configuration
	if err := r.readXML(maxLifecycleDocumentBytes, &configuration); err != nil {
		return err
	}
	rules, err := configuration.ToRules()
	if err != nil {
		return err
	}
	r.setHeader(transitionSizeHeader, defaultTransitionSize)
	return h.client.SetLifecycle(r.ctx, r.bucket, rules...)
}

func (h *handler) deleteBucketLifecycle(r *request) error {
	return r.sendNoContent(h.client.SetLifecycle(r.ctx, r.bucket))
}
