package mirror

import (
	"context"
	"fmt"
	"io"

	"github.com/zalvora/zalstore/client"
)

type clusterDestination struct {
	store  *client.Client
	bucket string
}

// NewClusterDestination returns a bucket of a Zalstore cluster. store must not be the source's client, whose reads
// could then wait for buffers or admission that their own writes hold.
func NewClusterDestination(store *client.Client, bucket string) Destination {
	return clusterDestination{store, bucket}
}

func (d clusterDestination) Describe(ctx context.Context) (Description, error) {
	bucket, err := d.store.GetBucket(ctx, d.bucket)
	id := fmt.Sprintf("%s (created %s)", d.bucket, bucket.Created.UTC().Format("2006-01-02T15:04:05.000Z"))
	return Description{ID: id, Name: d.bucket}, err
}

func (d clusterDestination) KeepsVersions(ctx context.Context) (bool, error) {
	bucket, err := d.store.GetBucket(ctx, d.bucket)
	return bucket.Versioning == client.VersioningEnabled, err
}

func (d clusterDestination) List(ctx context.Context, after string) (client.ListPage, error) {
	return d.store.List(ctx, d.bucket, &client.ListOptions{StartAfter: after})
}

func (d clusterDestination) Head(ctx context.Context, key string) (client.ObjectInfo, error) {
	return d.store.Head(ctx, d.bucket, key)
}

func (d clusterDestination) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return d.store.Get(ctx, d.bucket, key, nil)
}

func (clusterDestination) PredictCopy(source client.ObjectInfo) client.ObjectInfo {
	return source
}

func newPutOptions(size int64, etag string, checksum client.Checksum) *client.PutOptions {
	return &client.PutOptions{
		Size: size, ExpectedMD5: decodeMD5(etag), Verify: func() (client.Checksum, error) { return checksum, nil },
	}
}

func (d clusterDestination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	options := newPutOptions(source.Size, source.ETag, source.Checksum)
	options.Headers = source.Headers
	_, err := d.store.Put(ctx, d.bucket, source.Key, content, options)
	return err
}

func (d clusterDestination) SetTags(ctx context.Context, key string, tags map[string]string) error {
	return d.store.SetTags(ctx, d.bucket, key, tags)
}

func (d clusterDestination) Delete(ctx context.Context, key string) error {
	return d.store.Delete(ctx, d.bucket, key, nil)
}

func (d clusterDestination) CreateUpload(ctx context.Context, source client.ObjectInfo) (Upload, error) {
	upload, err := d.store.CreateUpload(ctx, d.bucket, source.Key, &client.UploadOptions{
		Headers: source.Headers, ChecksumAlgorithm: source.Checksum.Algorithm,
		ChecksumIsComposite: source.Checksum.IsComposite,
	})
	return &clusterUpload{store: d.store, upload: upload, checksum: source.Checksum}, err
}

type clusterUpload struct {
	store    *client.Client
	upload   client.Upload
	checksum client.Checksum
	parts    []client.Part
}

func (u *clusterUpload) PutPart(ctx context.Context, source client.Part, content io.Reader) error {
	part, err := u.store.PutPart(ctx, u.upload, source.Number, content,
		newPutOptions(source.Size, source.ETag, source.Checksum))
	u.parts = append(u.parts, part)
	return err
}

func (u *clusterUpload) Complete(ctx context.Context) error {
	_, err := u.store.CompleteUpload(ctx, u.upload, u.parts, &client.CompleteOptions{
		Verify: func(client.UploadInfo, []client.Part) (client.Checksum, error) { return u.checksum, nil },
	})
	return err
}

func (u *clusterUpload) Abort(ctx context.Context) error {
	return u.store.AbortUpload(ctx, u.upload)
}
