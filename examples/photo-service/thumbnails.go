package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/renameio/v2"
)

const (
	maxPhotoBytes = 50 << 20
	// cacheControl bounds how long a CDN serves the thumbnail of a deleted photo. A real service would allow hours.
	cacheControl = "public, max-age=2"
)

// thumbnailer keeps a thumbnail for each photo, under the same key.
type thumbnailer struct {
	store *s3.Client
	// updateMutex keeps an update from overwriting the result of a later one. A real service would lock each key.
	updateMutex sync.Mutex
	// The file at requestedPath exists from a loss of events until a listing begins, and then has runningPath until that
	// ends. A listing takes longer than a message may, and must survive a restart.
	requestedPath, runningPath string
}

func newThumbnailer(store *s3.Client, markerPath string) *thumbnailer {
	return &thumbnailer{store: store, requestedPath: markerPath, runningPath: markerPath + ".running"}
}

// updateThumbnail acts on the current state of key, so neither the order of events nor a repetition matters.
func (t *thumbnailer) updateThumbnail(ctx context.Context, key string) error {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	photo, err := t.store.GetObject(ctx, &s3.GetObjectInput{Bucket: new(photoBucket), Key: &key})
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
		return t.deleteThumbnail(ctx, key)
	} else if err != nil {
		return err
	}
	defer photo.Body.Close()
	// Reading before decoding keeps an outage from being mistaken for an invalid image.
	content, err := io.ReadAll(io.LimitReader(photo.Body, maxPhotoBytes))
	if err != nil {
		return err
	}
	thumbnail, err := shrinkImage(content)
	if err != nil {
		log.Printf("key %q gets no thumbnail: %v", key, err)
		return t.deleteThumbnail(ctx, key)
	}
	_, err = t.store.PutObject(ctx, &s3.PutObjectInput{
		Bucket: new(thumbnailBucket), Key: &key, Body: bytes.NewReader(thumbnail),
		ContentType: new("image/jpeg"), CacheControl: new(cacheControl),
	})
	return err
}

func (t *thumbnailer) deleteThumbnail(ctx context.Context, key string) error {
	_, err := t.store.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(thumbnailBucket), Key: &key})
	return err
}

// requestListing returns once it is certain that a later listing will update every key.
func (t *thumbnailer) requestListing() error {
	log.Print("events were lost, so all keys will be listed")
	return renameio.WriteFile(t.requestedPath, nil, 0o600)
}

// runListings repeats each requested listing until it has succeeded.
func (t *thumbnailer) runListings(ctx context.Context) {
	for range time.Tick(time.Second) {
		err := os.Rename(t.requestedPath, t.runningPath)
		if errors.Is(err, fs.ErrNotExist) {
			_, err = os.Stat(t.runningPath)
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		// The second bucket has the thumbnails whose photos are gone.
		if err = errors.Join(err, t.updateKeysOf(ctx, photoBucket), t.updateKeysOf(ctx, thumbnailBucket)); err == nil {
			err = os.Remove(t.runningPath)
		}
		if err != nil {
			log.Printf("the listing will be repeated: %v", err)
		}
	}
}

func (t *thumbnailer) updateKeysOf(ctx context.Context, bucket string) error {
	// A user can upload a key with a control character, which XML cannot hold.
	listing := &s3.ListObjectsV2Input{Bucket: &bucket, EncodingType: types.EncodingTypeUrl}
	for pages := s3.NewListObjectsV2Paginator(t.store, listing); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		for _, object := range page.Contents {
			key, err := url.QueryUnescape(*object.Key)
			if err != nil {
				return err
			}
			if err := t.updateThumbnail(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}
