package features_test

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/zalvora/zalstore/client"
)

type goDriver struct{ store *client.Client }

func (goDriver) limitRequests(count int) (sentCount, concurrency int) {
	return count, requestConcurrency
}

func (d goDriver) putPhoto(ctx context.Context, bucket string, photo photo) (string, error) {
	body := bytes.NewReader(photo.content)
	info, err := d.store.Put(ctx, bucket, photo.key, body, &client.PutOptions{Size: body.Size()})
	return string(info.VersionID), err
}

func (d goDriver) getContent(ctx context.Context, bucket, key, versionID string) ([]byte, error) {
	object, err := d.store.Get(ctx, bucket, key, &client.GetOptions{VersionID: client.VersionID(versionID)})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (d goDriver) setTag(ctx context.Context, bucket, key, name, value string) error {
	return d.store.SetTags(ctx, bucket, key, map[string]string{name: value})
}

func (d goDriver) getTags(ctx context.Context, bucket, key string) (map[string]string, error) {
	info, err := d.store.Head(ctx, bucket, key)
	return info.GetTags(), err
}

func (d goDriver) countVersions(ctx context.Context, bucket string) (count int, _ error) {
	for _, err := range d.store.ListAllVersions(ctx, bucket, accountPrefix) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

func (d goDriver) undeleteAccount(ctx context.Context, bucket string, at, until time.Time) error {
	_, err := d.store.Undelete(ctx, bucket, accountPrefix, &client.UndeleteOptions{Recursive: true, At: at, Until: until})
	return err
}

func (d goDriver) eraseAccount(ctx context.Context, bucket string) error {
	_, err := d.store.DeleteAllVersions(ctx, bucket, accountPrefix, &client.DeleteAllVersionsOptions{Recursive: true})
	return err
}

func (d goDriver) getObjectCount(ctx context.Context, bucket string) (int, error) {
	info, err := d.store.GetBucket(ctx, bucket)
	return int(info.ObjectCount), err
}

func (d goDriver) countEvents(ctx context.Context, bucket string) (count int, _ error) {
	for page, err := range d.store.WatchPages(ctx, bucket, client.FromOldest) {
		if count += len(page.Events); err != nil || page.RemainingCount == 0 {
			return count, err
		}
	}
	return count, ctx.Err()
}
