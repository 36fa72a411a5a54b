package gateway

import (
	"encoding/xml"
	"errors"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// publicAccessBlock has the fields of client.PublicAccessBlock.
type publicAccessBlock struct {
	BlockPublicACLs       bool `xml:"BlockPublicAcls"`
	IgnorePublicACLs      bool `xml:"IgnorePublicAcls"`
	BlockPublicPolicy     bool
	RestrictPublicBuckets bool
}

func (h *handler) getPublicAccessBlock(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if bucket.PublicAccessBlock == nil {
		return s3error.NoSuchPublicAccessBlock.Errorf("the bucket %q has no public access block", r.bucket)
	}
	return r.sendResult("PublicAccessBlockConfiguration", publicAccessBlock(*bucket.PublicAccessBlock))
}

func (h *handler) putPublicAccessBlock(r *request) error {
	var document struct {
		XMLName xml.Name `xml:"PublicAccessBlockConfiguration"`
		publicAccessBlock
	}
	if err := r.readXML(maxConfigurationDocumentBytes, &document); err != nil {
		return err
	}
	return h.client.SetPublicAccessBlock(r.ctx, r.bucket, new(client.PublicAccessBlock(document.publicAccessBlock)))
}

func (h *handler) deletePublicAccessBlock(r *request) error {
	return r.sendNoContent(h.client.SetPublicAccessBlock(r.ctx, r.bucket, nil))
}

// rejectBlockedACL refuses the ACL public-read in an existing bucket with BlockPublicAcls. The check need not be atomic
// with the write, because that ACL is never stored.
func (h *handler) rejectBlockedACL(r *request) error {
	bucket, err := h.getBucket(r.ctx, r.bucket)
	if block := bucket.PublicAccessBlock; block != nil && block.BlockPublicACLs {
		return s3error.AccessDenied.Errorf(
			"the public access block of bucket %q has BlockPublicAcls, which forbids a public ACL", r.bucket)
	}
	if errors.Is(err, client.ErrBucketNotFound) {
		return nil
	}
	return err
}
