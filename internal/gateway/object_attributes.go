package gateway

import (
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

type objectAttributes struct {
	ETag         string `xml:",omitempty"`
	Checksum     *checksumElements
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type objectParts struct {
	PartsCount           int
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []objectPart `xml:"Part"`
}

type objectPart struct {
	PartNumber int
	Size       int64
	Checksum   *xmlElement
}

// selectObjectParts returns the page of parts that the request's headers ask for.
func (r *request) selectObjectParts(parts []client.Part) (_ *objectParts, err error) {
	page := &objectParts{PartsCount: len(parts)}
	if page.PartNumberMarker, err = parseCount("x-amz-part-number-marker", r.Header.Get, 0); err != nil {
		return nil, err
	}
	if page.MaxParts, err = parseCount("x-amz-max-parts", r.Header.Get, client.MaxListEntries); err != nil {
		return nil, err
	}
	page.MaxParts = min(page.MaxParts, client.MaxListEntries)
	for index, part := range parts {
		number := index + 1 // As in GetObject, whatever gaps the upload's numbers had.
		if number <= page.PartNumberMarker {
			continue
		}
		if page.IsTruncated = len(page.Parts) == page.MaxParts; page.IsTruncated {
			break
		}
		page.NextPartNumberMarker = number
		page.Parts = append(page.Parts,
			objectPart{PartNumber: number, Size: part.Size, Checksum: newChecksumElements(part.Checksum, 0).Value})
	}
	return page, nil
}

func (h *handler) getObjectAttributes(r *request) error {
	object, err := h.openObject(r,
		objectSelection{conditions: parseReadConditions(r.Header, ""), omitsContent: true, includesParts: true})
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
				if attributes.ObjectParts, err = r.selectObjectParts(object.Parts); err != nil {
					return err
				}
			}
		case "StorageClass":
			attributes.StorageClass = getStorageClass(&object.ObjectInfo)
		case "ObjectSize":
			attributes.ObjectSize = &object.Size
		default:
			return s3error.InvalidArgument.Errorf("x-amz-object-attributes contains the unknown attribute %q", name)
		}
	}
	// The ETag belongs in the body only: minio-go refuses a response with an ETag header.
	r.setLastModifiedHeader(&object.ObjectInfo)
	r.setVersionHeader(object.VersionID)
	return r.sendResult("GetObjectAttributesResponse", attributes)
}
