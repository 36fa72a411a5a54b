package gateway

import (
	"strings"

	"github.com/zalvora/zalstore/internal/gateway/s3error"
)

type objectAttributes struct {
	ETag         string `xml:",omitempty"`
	Checksum     *checksumElements
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type objectParts struct {
	PartsCount int
}

func (h *handler) getObjectAttributes(r *request) error {
	object, err := h.openObject(r, objectSelection{conditions: parseReadConditions(r.Header, ""), omitsContent: true})
	if err != nil {
		return r.handleOpenError(err)
	}
	defer object.Close()
	var attributes objectAttributes
	for name := range strings.SplitSeq(joinHeader(r.Header, "X-Amz-Object-Attributes"), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			attributes.ETag = object.ETag
		case "Checksum":
			if elements := newChecksumElements(object.Checksum, 0); elements.Value != nil {
				attributes.Checksum = &elements
			}
		case "ObjectParts":
			if object.PartCount > 0 {
				attributes.ObjectParts = &objectParts{PartsCount: object.PartCount}
			}
		case "StorageClass":
			attributes.StorageClass = standardStorageClass
		case "ObjectSize":
			attributes.ObjectSize = &object.Size
		default:
			return s3error.InvalidArgument.Errorf("x-amz-object-attributes contains the unknown attribute %q", name)
		}
	}
	r.setValidatorHeaders(&object.ObjectInfo)
	return r.sendResult("GetObjectAttributesResponse", attributes)
}

// getObjectTagging reports an empty tag set, which is accurate because every request that sets tags is refused.
func (h *handler) getObjectTagging(r *request) error {
	if _, err := h.client.Head(r.ctx, r.bucket, r.key); err != nil {
		return err
	}
	return r.sendResult("Tagging", struct{ TagSet struct{} }{})
}
