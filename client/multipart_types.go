package client

import "time"

// Upload names a multipart upload.
type Upload struct {
	Bucket string
	Key    string
	ID     string
}

// UploadOptions configures [Client.CreateUpload].
type UploadOptions struct {
	// Headers become the headers of the object.
	Headers map[string]string
	// Tags, if not nil, become the tags of the object. UploadInfo has them in Headers.
	Tags map[string]string
	// Lock is as in PutOptions. The default of the bucket is that at the completion.
	Lock ObjectLock
	// Condition is evaluated when the upload completes, in addition to that of CompleteOptions.
	Condition Condition
	// ChecksumAlgorithm and ChecksumIsComposite are stored for the application.
	ChecksumAlgorithm   string
	ChecksumIsComposite bool
}

// UploadInfo describes a multipart upload.
type UploadInfo struct {
	Upload
	UploadOptions
	Created time.Time
}

// Part describes an uploaded part.
type Part struct {
	Number int
	// ETag is the hexadecimal MD5 of the part, without quotes.
	ETag     string
	Size     int64
	Modified time.Time
	Checksum Checksum
	// SourceVersionID is as in ObjectInfo. Only CopyPart sets it.
	SourceVersionID VersionID
}

// CompleteOptions configures [Client.CompleteUpload].
type CompleteOptions struct {
	Condition Condition
	// Verify, if not nil, sees the stored form of the selected parts before anything becomes visible. Its checksum
	// is stored with the object. Its error leaves the upload open and is returned wrapped.
	Verify func(UploadInfo, []Part) (Checksum, error)
}

// ListPartsOptions selects a page of parts.
type ListPartsOptions struct {
	StartAfterNumber int
	// Limit is as in ListOptions.
	Limit int
}

// PartsPage is one page of an upload's parts, in ascending number.
type PartsPage struct {
	Upload      UploadInfo
	Parts       []Part
	IsTruncated bool
}

// ListUploadsOptions selects a page of open multipart uploads.
type ListUploadsOptions struct {
	ListOptions
	// StartAfterID, if not empty, includes the uploads of the key StartAfter that follow this one.
	StartAfterID string
}

// UploadsPage is one page of open multipart uploads, ordered by key and then by creation.
type UploadsPage struct {
	Uploads        []UploadInfo
	CommonPrefixes []string
	IsTruncated    bool
	// NextStartAfter and NextStartAfterID select the next page, if IsTruncated.
	NextStartAfter   string
	NextStartAfterID string
}
