package client

import (
	"context"
	"errors"
	"io"
	"iter"
)

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct{}

// Object is the content of one version of a key, or of a range of it. The caller must close it.
type Object struct {
	ObjectInfo
	// Offset and Length are the selected range.
	Offset, Length int64
}

var errPending = errors.ErrUnsupported

func New(config Config) (*Client, error)             { return nil, errPending }
func ReadConfig(manifestPath string) (Config, error) { return Config{}, errPending }

// WithIdempotencyToken returns a context under which mutations with the same token, operation, key and content are
// one request, through any client, for 15 minutes.
func WithIdempotencyToken(ctx context.Context, token string) context.Context { return ctx }

func (o *Object) Read(destination []byte) (int, error)    { return 0, errPending }
func (o *Object) WriteTo(writer io.Writer) (int64, error) { return 0, errPending }
func (o *Object) Close() error                            { return nil }

func (c *Client) Close() error { return nil }
func (c *Client) Put(ctx context.Context, bucket, key string, body io.Reader, options *PutOptions) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) Get(ctx context.Context, bucket, key string, options *GetOptions) (*Object, error) {
	return nil, errPending
}
func (c *Client) Head(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) Delete(ctx context.Context, bucket, key string, options *DeleteOptions) error {
	return errPending
}
func (c *Client) List(ctx context.Context, bucket string, options *ListOptions) (ListPage, error) {
	return ListPage{}, errPending
}
func (c *Client) ListAll(ctx context.Context, bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	return nil
}

// Copy keeps the source's headers if options.Headers is nil, and its whole-content checksum if options.Verify is nil.
func (c *Client) Copy(ctx context.Context, bucket, key string, source CopySource, options *PutOptions) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) CreateBucket(ctx context.Context, bucket string) error { return errPending }
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error { return errPending }
func (c *Client) GetBucket(ctx context.Context, bucket string) (BucketInfo, error) {
	return BucketInfo{}, errPending
}
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) { return nil, errPending }
func (c *Client) SetBucketCORS(ctx context.Context, bucket string, configuration []byte) error {
	return errPending
}
func (c *Client) CreateUpload(ctx context.Context, bucket, key string, options *UploadOptions) (Upload, error) {
	return Upload{}, errPending
}
func (c *Client) GetUpload(ctx context.Context, upload Upload) (UploadInfo, error) {
	return UploadInfo{}, errPending
}
func (c *Client) PutPart(ctx context.Context, upload Upload, number int, body io.Reader, options *PutOptions) (Part, error) {
	return Part{}, errPending
}
func (c *Client) CopyPart(ctx context.Context, upload Upload, number int, source CopySource, options *PutOptions) (Part, error) {
	return Part{}, errPending
}
func (c *Client) ListParts(ctx context.Context, upload Upload, options *ListPartsOptions) (PartsPage, error) {
	return PartsPage{}, errPending
}
func (c *Client) ListUploads(ctx context.Context, bucket string, options *ListUploadsOptions) (UploadsPage, error) {
	return UploadsPage{}, errPending
}

// CompleteUpload reads only Number and ETag of parts.
func (c *Client) CompleteUpload(ctx context.Context, upload Upload, parts []Part, options *CompleteOptions) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) AbortUpload(ctx context.Context, upload Upload) error { return errPending }
func (c *Client) CreateAccessKey(ctx context.Context, name string, grants []Grant) (AccessKey, error) {
	return AccessKey{}, errPending
}
func (c *Client) ListAccessKeys(ctx context.Context) ([]AccessKey, error) { return nil, errPending }
func (c *Client) RevokeAccessKey(ctx context.Context, id string) error    { return errPending }
