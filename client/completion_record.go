package client

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// writeCompletionRecord stores on the volumes which parts a completion is about to publish, so that the object can be
// recovered after a restore of older metadata. It makes nothing visible.
func (c *Client) writeCompletionRecord(
	ctx context.Context, cell *cellClient, upload *protocol.Upload, parts []*protocol.Part,
) error {
	record := &protocol.CompletionRecord{
		FormatVersion: protocol.CompletionRecordFormatVersion, IsMultipart: upload.IsMultipart, Headers: upload.Headers,
	}
	partIDs := make([]uint64, len(parts))
	for index, part := range parts {
		partIDs[index] = part.PartId
		record.Parts = append(record.Parts, &protocol.Part{
			Number: part.Number, PartId: part.PartId, Size: part.Size,
			Digests: &protocol.Digests{Md5: part.Digests.GetMd5()},
		})
	}
	payload := buffer.Get(record.SizeVT())
	defer payload.Release()
	if _, err := record.MarshalToSizedBufferVT(payload.Bytes()); err != nil {
		return err
	}
	outcome, err := c.writeUploadChunk(ctx, cell, &protocol.Owner{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
		ChunkIndex: protocol.ComputeCompletionRecordIndex(partIDs),
	}, payload.Retain())
	if code := outcome.GetCode(); code == protocol.Code_UPLOAD_NOT_FOUND || code == protocol.Code_BUCKET_NOT_FOUND {
		return nil // The upload is not open. Only the completion can tell whether an earlier attempt has completed it.
	}
	return protocol.WithoutEffect(err)
}
