package requests

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

// The gateway's checks that a bucket exists failed for the keys of all cells while one cell lacked a setting.
func TestUndeliveredSettingStopsNoKeyOfAHealthyCell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var failingCells atomic.Pointer[clustertest.Cells]
		cells := clustertest.StartCells(t, 2, clustertest.Config{
			CoordinatorCount: 1, VolumeCount: 3,
			ConfigureCoordinator: func(config *coordinator.Config) {
				config.InspectStore = func(store *metadata.Store) {
					if cells := failingCells.Load(); cells != nil && store.GetCellState().Undelivered != nil {
						cells.Fabric.Isolate(cells.Cells[1].Coordinators[0].Name)
					}
				}
			},
		})
		home := cells.Cells[0]
		store, err := client.New(client.Config{Coordinators: home.CoordinatorAddresses, Dialer: home.NewNetwork("client")})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		require.NoError(t, store.CreateBucket(t.Context(), harness.Bucket))
		access, httpClient := startGateway(t, &harness.Fixture{Cluster: home, Store: store}, store)
		s3Client := testcluster.S3Client{Client: s3.New(testcluster.NewS3Client(access).Options(),
			func(options *s3.Options) { options.HTTPClient, options.UsePathStyle = httpClient, true })}
		bucket, key, homeSlots := aws.String(harness.Bucket), "key", slot.DivideEqually(0, 2)
		for index := 0; !homeSlots.ContainsKey(*bucket, key); index++ {
			key = fmt.Sprint("key", index)
		}

		failingCells.Store(cells)
		require.ErrorIs(t, store.SetVersioning(t.Context(), *bucket, client.VersioningEnabled), client.ErrOutcomeUnknown)
		time.Sleep(time.Second)

		_, err = s3Client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: bucket})
		require.NoError(t, err)
		require.NoError(t, s3Client.PutBytes(t.Context(), *bucket, key, []byte("content")))
		deleted, err := s3Client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
			Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}},
		})
		require.NoError(t, err)
		require.Empty(t, deleted.Errors)
		_, err = s3Client.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: bucket})
		require.ErrorContains(t, err, fmt.Sprint("StatusCode: ", http.StatusServiceUnavailable))
	})
}
