package transfer

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
)

const deleteConcurrency = 64

// MeasurePrefix returns the number and the total size of the objects whose keys start with prefix.
func MeasurePrefix(ctx context.Context, store *client.Client, bucket, prefix string) (objectCount int, totalBytes uint64, err error) {
	for info, err := range store.ListAll(ctx, bucket, prefix) {
		if err != nil {
			return 0, 0, err
		}
		objectCount++
		totalBytes += uint64(info.Size)
	}
	return objectCount, totalBytes, nil
}

// DeletePrefix deletes the objects whose keys start with prefix and returns their number. It calls onProgress with the
// number of deletes that it has started.
func DeletePrefix(ctx context.Context, store *client.Client, bucket, prefix string, onProgress func(count int)) (int, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	count := 0
	for info, err := range store.ListAll(ctx, bucket, prefix) {
		if err != nil {
			return 0, cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return store.Delete(ctx, bucket, info.Key, nil) })
		count++
		onProgress(count)
	}
	return count, group.Wait()
}
