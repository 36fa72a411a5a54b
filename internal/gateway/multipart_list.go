package gateway

import "github.com/zalvora/zalstore/client"

// uploadElements describes an upload in the results of ListMultipartUploads and ListParts.
type uploadElements struct {
	UploadID          string `xml:"UploadId"`
	Initiator         *owner
	Owner             *owner
	StorageClass      string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func newUploadElements(upload client.UploadInfo) uploadElements {
	return uploadElements{
		UploadID: upload.ID, Initiator: clusterOwner, Owner: clusterOwner, StorageClass: standardStorageClass,
		ChecksumAlgorithm: upload.ChecksumAlgorithm,
		ChecksumType:      formatChecksumType(upload.ChecksumAlgorithm, upload.ChecksumIsComposite),
	}
}

type uploadEntry struct {
	Key exactText
	uploadElements
	Initiated string
}

type listUploadsResult struct {
	Bucket             string
	KeyMarker          exactText
	UploadIDMarker     string    `xml:"UploadIdMarker"`
	NextKeyMarker      exactText `xml:",omitempty"`
	NextUploadIDMarker string    `xml:"NextUploadIdMarker,omitempty"`
	MaxUploads         int
	listing
	Uploads []uploadEntry `xml:"Upload"`
}

func (h *handler) listUploads(r *request) error {
	keyMarker, uploadIDMarker := r.query.Get("key-marker"), r.query.Get("upload-id-marker")
	parsed, err := r.parseListing("max-uploads", keyMarker)
	if err != nil {
		return err
	}
	var page client.UploadsPage
	if parsed.options.Limit == 0 {
		_, err = h.getBucket(r.ctx, r.bucket)
	} else {
		page, err = h.client.ListUploads(r.ctx, r.bucket,
			&client.ListUploadsOptions{ListOptions: parsed.options, StartAfterID: uploadIDMarker})
	}
	if err != nil {
		return err
	}
	parsed.setPage(page.CommonPrefixes, page.IsTruncated)
	result := listUploadsResult{
		Bucket: r.bucket, KeyMarker: parsed.encodeKey(keyMarker), UploadIDMarker: uploadIDMarker,
		MaxUploads:    parsed.options.Limit,
		NextKeyMarker: parsed.encodeKey(page.NextStartAfter), NextUploadIDMarker: page.NextStartAfterID, listing: parsed,
	}
	for _, upload := range page.Uploads {
		result.Uploads = append(result.Uploads, uploadEntry{
			Key: parsed.encodeKey(upload.Key), uploadElements: newUploadElements(upload),
			Initiated: formatXMLTime(upload.Created),
		})
	}
	return r.sendResult("ListMultipartUploadsResult", result)
}

type partEntry struct {
	PartNumber   int
	LastModified string
	ETag         string
	Size         int64
	Checksum     *xmlElement
}

type listPartsResult struct {
	Bucket string
	Key    echoedKey
	uploadElements
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []partEntry `xml:"Part"`
}

func (h *handler) listParts(r *request) (err error) {
	result := listPartsResult{Bucket: r.bucket, Key: echoedKey(r.key)}
	if result.PartNumberMarker, err = r.parseIntParameter("part-number-marker", 0); err != nil {
		return err
	}
	if result.MaxParts, err = r.parsePageLimit("max-parts"); err != nil {
		return err
	}
	var page client.PartsPage
	if result.MaxParts == 0 {
		page.Upload, err = h.client.GetUpload(r.ctx, r.getUpload())
	} else {
		page, err = h.client.ListParts(r.ctx, r.getUpload(),
			&client.ListPartsOptions{StartAfterNumber: result.PartNumberMarker, Limit: result.MaxParts})
	}
	if err != nil {
		return err
	}
	result.uploadElements, result.IsTruncated = newUploadElements(page.Upload), page.IsTruncated
	for _, part := range page.Parts {
		result.NextPartNumberMarker = part.Number
		result.Parts = append(result.Parts, partEntry{
			PartNumber: part.Number, LastModified: formatXMLTime(part.Modified), ETag: quoteETag(part.ETag), Size: part.Size,
			Checksum: newChecksumElements(part.Checksum, 0).Value,
		})
	}
	return r.sendResult("ListPartsResult", result)
}
