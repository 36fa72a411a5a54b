package features_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

// BenchmarkAccount lists, undeletes and erases an account in which each key has two versions and a delete marker.
func BenchmarkAccount(b *testing.B) {
	site := startSite(b)
	site.runDrivers(b, func(b *testing.B, driver driver) {
		ctx, bucket, count := b.Context(), site.createBucket(b, client.VersioningEnabled), scaleCount(accountPhotoCount)
		require.NoError(b, site.store.EnableFeed(ctx, bucket, nil))
		site.putPhotos(b, bucket, count, smallBytes)
		photos := site.putPhotos(b, bucket, count, smallBytes)
		at := takeRestoreTime()
		site.deletePhotos(b, bucket, photos)
		until := takeUntilTime()

		measureCount(b, "list-versions", 3*count, func() (int, error) { return driver.countVersions(ctx, bucket) })
		measureDuration(b, "undelete", func() error { return driver.undeleteAccount(ctx, bucket, at, until) })
		site.requirePhotos(b, bucket, photos)
		if driver, isNative := driver.(nativeDriver); isNative {
			measureCount(b, "usage", count, func() (int, error) { return driver.getObjectCount(ctx, bucket) })
			// Removing a marker has two events: its deletion, and the put of the version that becomes current.
			measureCount(b, "read-feed", 5*count, func() (int, error) { return driver.countEvents(ctx, bucket) })
		}
		measureDuration(b, "erase", func() error { return driver.eraseAccount(ctx, bucket) })
		require.NoError(b, site.store.DeleteBucket(ctx, bucket), "the bucket must be empty")
	})
}

// takeRestoreTime returns a time after the dates of earlier writes and before those of later ones.
func takeRestoreTime() time.Time {
	const margin = 200 * time.Millisecond
	time.Sleep(2 * margin)
	return time.Now().Add(-margin)
}

// takeUntilTime is takeRestoreTime for a time that is old enough for undelete to start without a wait.
func takeUntilTime() time.Time {
	defer time.Sleep(2500 * time.Millisecond)
	return takeRestoreTime()
}

func measureCount(b *testing.B, name string, expected int, getCount func() (int, error)) {
	var actual int
	measureDuration(b, name, func() (err error) {
		actual, err = getCount()
		return err
	})
	require.Equal(b, expected, actual, name)
}

// BenchmarkOverwrittenAlbum returns an album to a point in time, which copies every photo.
func BenchmarkOverwrittenAlbum(b *testing.B) {
	site := startSite(b)
	site.runNativeDrivers(b, func(b *testing.B, driver nativeDriver) {
		bucket := site.createBucket(b, client.VersioningEnabled)
		photos := site.putPhotos(b, bucket, scaleCount(albumPhotoCount), photoBytes)
		at := takeRestoreTime()
		site.putPhotos(b, bucket, len(photos), smallBytes)
		until := takeUntilTime()
		measureDuration(b, "undelete", func() error { return driver.undeleteAccount(b.Context(), bucket, at, until) })
		site.requirePhotos(b, bucket, photos)
	})
}

// BenchmarkDeletedAlbum compares the removal of delete markers with a copy of each photo.
func BenchmarkDeletedAlbum(b *testing.B) {
	site := startSite(b)
	bucket := site.createBucket(b, client.VersioningEnabled)
	photos := site.putPhotos(b, bucket, scaleCount(albumPhotoCount), photoBytes)
	for _, method := range []string{"remove-markers", "keep-markers"} {
		site.deletePhotos(b, bucket, photos)
		options := client.UndeleteOptions{Recursive: true, Until: takeUntilTime()}
		options.KeepMarkers = method == "keep-markers"
		measureDuration(b, method, func() error {
			_, err := site.store.Undelete(b.Context(), bucket, accountPrefix, &options)
			return err
		})
		site.requirePhotos(b, bucket, photos)
	}
}
