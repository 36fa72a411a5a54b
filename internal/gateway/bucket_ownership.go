package gateway

import (
	"encoding/xml"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// bucketOwnerEnforced describes every bucket: one account owns all objects, and no ACL grants access.
const bucketOwnerEnforced = "BucketOwnerEnforced"

type ownershipControls struct {
	XMLName xml.Name `xml:"OwnershipControls"`
	Rule    struct{ ObjectOwnership string }
}

func (h *handler) getOwnershipControls(r *request) error {
	bucket, err := h.getBucketConfiguration(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if !bucket.HasOwnershipControls {
		return s3error.NoSuchOwnershipControls.Errorf("the bucket %q has no ownership controls", r.bucket)
	}
	var controls ownershipControls
	controls.Rule.ObjectOwnership = bucketOwnerEnforced
	return r.sendResult("OwnershipControls", controls)
}

func (h *handler) putOwnershipControls(r *request) error {
	var controls ownershipControls
	if err := r.readXML(maxConfigurationDocumentBytes, &controls); err != nil {
		return err
	}
	switch ownership := controls.Rule.ObjectOwnership; ownership {
	case bucketOwnerEnforced:
		return h.client.SetOwnershipControls(r.ctx, r.bucket, true)
	case "BucketOwnerPreferred", "ObjectWriter":
		return s3error.NotImplemented.Errorf("ObjectOwnership is %s, but only %s is supported", ownership,
			bucketOwnerEnforced)
	default:
		return s3error.MalformedXML.Errorf("ObjectOwnership is %q, expected %s", ownership, bucketOwnerEnforced)
	}
}

// deleteOwnershipControls changes only what getOwnershipControls reports, for which Terraform waits.
func (h *handler) deleteOwnershipControls(r *request) error {
	return r.sendNoContent(h.client.SetOwnershipControls(r.ctx, r.bucket, false))
}
