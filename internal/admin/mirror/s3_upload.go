package mirror

import (
	"context"
	"encoding/base64"
	"io"
	"io/fs"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/client"
)

type s3Upload struct {
	s3Destination
	source  client.ObjectInfo
	key, id *string
	parts   []types.CompletedPart
}

func (d s3Destination) CreateUpload(ctx context.Context, source client.ObjectInfo) (Upload, error) {
	output, err := d.api.CreateMultipartUpload(
		ctx, &s3.CreateMultipartUploadInput{Bucket: d.bucket, Key: &source.Key}, withHeaders(source))
	if err != nil {
		return nil, classifyS3Error(err)
	}
	return &s3Upload{s3Destination: d, source: source, key: &source.Key, id: output.UploadId}, nil
}

func (u *s3Upload) PutPart(ctx context.Context, source client.Part, content io.Reader) error {
	body, number := newRequestBody(content), int32(source.Number)
	defer body.detach()
	output, err := u.api.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: &number,
		Body: body, ContentLength: &source.Size, ContentMD5: formatContentMD5(source.ETag),
	}, withStreamedBody)
	if err == nil {
		u.parts = append(u.parts, types.CompletedPart{PartNumber: &number, ETag: output.ETag})
	}
	return classifyS3Error(err)
}

func (u *s3Upload) Complete(ctx context.Context) error {
	_, err := u.api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	return u.finishWrite(ctx, u.source, err)
}

func (u *s3Upload) Abort(ctx context.Context) error {
	_, err := u.api.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: u.bucket, Key: u.key, UploadId: u.id})
	return err
}

func formatContentMD5(etag string) *string {
	return new(base64.StdEncoding.EncodeToString(decodeMD5(etag)))
}

// requestBody guards content from net/http, which may still read a body after its request has failed.
type requestBody struct {
	mutex   sync.Mutex
	content io.Reader
}

func newRequestBody(content io.Reader) *requestBody {
	return &requestBody{content: content}
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.content == nil {
		return 0, fs.ErrClosed
	}
	return b.content.Read(buffer)
}

// detach waits for a read in progress, and fails all later ones.
func (b *requestBody) detach() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = nil
}
