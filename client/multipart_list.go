package client

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// errUploadOfPut refuses the ID of the upload that carries a large put, which no caller has been given.
var errUploadOfPut = newErrorf(ErrUploadNotFound, "no multipart upload has this ID")

// GetUpload describes an open upload, or fails with [ErrUploadNotFound].
func (c *Client) GetUpload(ctx context.Context, upload Upload) (UploadInfo, error) {
	page, err := c.ListParts(ctx, upload, &ListPartsOptions{Limit: 1})
	return page.Upload, err
}

// ListParts returns one page of the parts of an open upload.
func (c *Client) ListParts(ctx context.Context, upload Upload, options *ListPartsOptions) (_ PartsPage, err error) {
	ctx, call := c.startCall(ctx, "ListParts", upload.Bucket, upload.Key)
	defer call.end(&err)
	reference, err := encodeUpload(upload)
	if err != nil {
		return PartsPage{}, err
	}
	selection := getOptions(options)
	query := &protocol.Query{Operation: &protocol.Query_ListParts{ListParts: &protocol.ListParts{
		Upload: reference, StartAfterNumber: uint32(min(max(selection.StartAfterNumber, 0), MaxPartCount)),
		Limit: encodeLimit(selection.Limit),
	}}}
	result, err := c.query(ctx, upload.getTarget(), query)
	if err != nil {
		return PartsPage{}, exportError(err)
	} else if !result.Uploads[0].IsMultipart {
		return PartsPage{}, errUploadOfPut
	}
	return PartsPage{
		Upload: decodeUpload(result.Uploads[0]), Parts: convertSlice(result.Parts, decodePart),
		IsTruncated: result.IsTruncated,
	}, nil
}

// ListUploads returns one page of a bucket's open multipart uploads.
func (c *Client) ListUploads(
	ctx context.Context, bucket string, options *ListUploadsOptions,
) (_ UploadsPage, err error) {
	ctx, call := c.startCall(ctx, "ListUploads", bucket, "")
	defer call.end(&err)
	if err := validateBucketName(bucket); err != nil {
		return UploadsPage{}, err
	}
	selection := getOptions(options)
	startAfterID, ok := parseUploadID(selection.StartAfterID)
	if !ok && selection.StartAfterID != "" {
		return UploadsPage{}, newErrorf(ErrInvalidArgument, "%q is not an upload ID", selection.StartAfterID)
	}
	result, err := c.queryListing(ctx, bucket, selection.ListOptions, func(keys *protocol.ListObjects) *protocol.Query {
		return &protocol.Query{Operation: &protocol.Query_ListUploads{
			ListUploads: &protocol.ListUploads{Range: keys, StartAfterUploadId: startAfterID},
		}}
	})
	if err != nil {
		return UploadsPage{}, exportError(err)
	}
	page := UploadsPage{
		Uploads: convertSlice(result.Uploads, decodeUpload), CommonPrefixes: result.CommonPrefixes,
		IsTruncated: result.IsTruncated,
	}
	if result.NextStartAfter != "" {
		page.NextStartAfter = result.NextStartAfter
		page.NextStartAfterID = protocol.FormatUploadID(result.NextStartAfterUploadId)
	} else if page.IsTruncated {
		page.NextStartAfter = getLast(page.CommonPrefixes)
		if last := getLast(page.Uploads); last.Key > page.NextStartAfter {
			page.NextStartAfter, page.NextStartAfterID = last.Key, last.ID
		}
	}
	return page, nil
}

func decodeUpload(upload *protocol.Upload) UploadInfo {
	return UploadInfo{
		Upload: Upload{Bucket: upload.Bucket, Key: upload.Key, ID: protocol.FormatUploadID(upload.UploadId)},
		UploadOptions: UploadOptions{
			Headers: decodeHeadersInto(nil, upload.Headers), ChecksumAlgorithm: upload.ChecksumAlgorithm,
			ChecksumIsComposite: upload.ChecksumIsComposite, Lock: decodeLock(upload.Lock),
			Condition: Condition{
				IfMatch: upload.Condition.GetIfMatch(), IfAbsent: upload.Condition.GetIfAbsent(),
				IfVersion:       Version(upload.Condition.GetIfVersion()),
				IfLatestVersion: Version(upload.Condition.GetIfLatestVersion()),
			},
		},
		Created: time.UnixMilli(upload.CreatedUnixMs),
	}
}

func decodePart(part *protocol.Part) Part {
	return Part{
		Number: int(part.Number), ETag: protocol.FormatETag(part.Digests.GetMd5(), 0), Size: int64(part.Size),
		Modified: time.UnixMilli(part.ModifiedUnixMs), Checksum: decodeChecksum(part.Digests),
	}
}
