package requests

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

// countingDialer adds the bytes that its connections read to readBytes.
type countingDialer struct {
	client.Dialer
	readBytes atomic.Int64
}

type countingConn struct {
	net.Conn
	readBytes *atomic.Int64
}

func (d *countingDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := d.Dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, &d.readBytes}, nil
}

func (c countingConn) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	c.readBytes.Add(int64(count))
	return count, err
}

func TestGatewayListsBucketsWithoutFetchingTheirPolicies(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		policy := `{"Version":"2012-10-17","Statement":[{"Sid":"` + strings.Repeat("s", 18_000) +
			`","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/*"}]}`
		require.NoError(t, f.Store.SetBucketPolicy(t.Context(), harness.Bucket, []byte(policy)))

		dialer := &countingDialer{Dialer: f.Cluster.Fabric.NewHost("gateway")}
		store, err := client.New(client.Config{Coordinators: f.Cluster.CoordinatorAddresses, Dialer: dialer})
		require.NoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		access, httpClient := startGateway(t, f, store)

		listing, err := testcluster.NewS3Client(access).ListBuckets(t.Context(), nil, func(options *s3.Options) {
			options.HTTPClient = httpClient
		})
		require.NoError(t, err)
		require.Len(t, listing.Buckets, 1)
		require.Less(t, dialer.readBytes.Load(), int64(len(policy)))

		buckets, err := store.ListBuckets(t.Context())
		require.NoError(t, err)
		require.JSONEq(t, policy, string(buckets[0].Policy))
	})
}
