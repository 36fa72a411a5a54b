package requests

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDeleteOfTheNullVersionAppliesOnceAcrossTheRaise(t *testing.T) {
	config := clustertest.Config{InitialVersion: new(protocol.ClusterVersion2)}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		ctx := client.WithIdempotencyToken(t.Context(), "token")
		options := &client.DeleteOptions{VersionID: client.NullVersionID}
		f.PutAndGetDate("photo", 100)
		require.NoError(t, f.Store.Delete(ctx, harness.Bucket, "photo", options))
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		time.Sleep(5 * time.Second)
		f.PutAndGetDate("photo", 200)

		require.NoError(t, f.Store.Delete(ctx, harness.Bucket, "photo", options))
		require.Equal(t, 1, f.CountObjects())
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		require.NoError(t, f.Store.Delete(ctx, harness.Bucket, "photo", options))
		require.Equal(t, 1, f.CountObjects())
	})
}

func TestUndeleteComparesUntilWithTheClusterTime(t *testing.T) {
	for _, clusterClockError := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(clusterClockError.String(), func(t *testing.T) {
			harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
				f.SetAllClockErrors(setError, clusterClockError)
				time.Sleep(5 * time.Second)
				require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
				f.PutAndGetDate("a-mistake", 100)
				f.PutAndGetDate("c-concurrent", 100)
				require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "a-mistake", nil))
				// The listing reaches the last key only after the first step has been reported.
				for _, key := range f.PutKeys("b/", client.MaxListEntries/2, 0) {
					require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
				}

				deleteLastKey := sync.OnceValue(func() error {
					return f.Store.Delete(t.Context(), harness.Bucket, "c-concurrent", nil)
				})
				clusterTime := time.Now().Add(clusterClockError)
				options := &client.UndeleteOptions{
					Recursive: true, Until: clusterTime.Add(time.Minute),
					OnStep: func(client.UndeleteStep) error { return deleteLastKey() },
				}
				_, err := f.Store.Undelete(t.Context(), harness.Bucket, "", options)
				require.ErrorIs(t, err, client.ErrInvalidArgument)
				options.Until = clusterTime
				_, err = f.Store.Undelete(t.Context(), harness.Bucket, "", options)
				require.NoError(t, err)
				_, err = f.Store.Head(t.Context(), harness.Bucket, "a-mistake")
				require.NoError(t, err)
				_, err = f.Store.Head(t.Context(), harness.Bucket, "c-concurrent")
				require.ErrorIs(t, err, client.ErrKeyNotFound)
			})
		})
	}
}

func TestTagDoesNotShortenTheNoncurrentAgeOfItsRule(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		tags := map[string]string{"state": "trash"}
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		f.SetRules(client.LifecycleRule{Tags: tags, ExpireAfter: time.Second, ExpireNoncurrentAfter: time.Minute})
		f.PutAndGetDate("photo", 100)
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.Store.SetTags(t.Context(), harness.Bucket, "photo", tags))
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(55 * time.Second)
			info, err := f.Store.GetBucket(t.Context(), harness.Bucket)
			require.NoError(t, err)
			require.Equal(t, expectedCount, info.Noncurrent.ObjectCount)
		}
	})
}

func TestUndeleteSeesEveryKeyOfALargePrefix(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.CacheBytes = 256 << 20 // A large memtable keeps the tombstones.
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		const keyCount = 30_000 // One page of a listing walks at most 20,000 deleted rows.
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		var writers errgroup.Group
		writers.SetLimit(64)
		for index := range keyCount {
			writers.Go(func() error {
				_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), bytes.NewReader(nil), nil)
				return errors.Join(err, f.Store.Delete(t.Context(), harness.Bucket, fmt.Sprint(index), nil))
			})
		}
		require.NoError(t, writers.Wait())
		result, err := f.Store.Undelete(t.Context(), harness.Bucket, "",
			&client.UndeleteOptions{Recursive: true, Until: time.Now()})
		require.NoError(t, err)
		require.Equal(t, map[client.UndeleteAction]int{"unmark": keyCount}, result.KeyCounts)
		info, err := f.Store.GetBucket(t.Context(), harness.Bucket)
		require.NoError(t, err)
		require.EqualValues(t, keyCount, info.ObjectCount)
		require.Zero(t, info.Noncurrent)
	})
}
