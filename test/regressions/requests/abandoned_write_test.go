package requests

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
	"github.com/zalvora/zalstore/test/testcluster"
)

// The leader holds CompleteUpload behind another transaction on the key (R4). An AbortUpload after the client's timeout
// would overtake it, and the refusal of the completion would be the stored outcome of the token.
func TestRetryAfterTimedOutCompletionSucceeds(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.SetDelay("slow-client", node.Name, 300*time.Millisecond)
		}
		go func() {
			_, _ = f.ConnectClient("slow-client", 0).Put(
				t.Context(), harness.Bucket, "video", bytes.NewReader([]byte("other")), nil)
		}()
		time.Sleep(20 * time.Millisecond)

		content, tokenContext := harness.GenerateContent(1, 9<<20), client.WithIdempotencyToken(t.Context(), "token")
		ctx, cancel := context.WithTimeout(tokenContext, 50*time.Millisecond)
		defer cancel()
		_, err := f.Store.Put(ctx, harness.Bucket, "video", bytes.NewReader(content), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)

		for _, delay := range []time.Duration{5 * time.Second, 5 * time.Minute} {
			time.Sleep(delay)
			_, err = f.Store.Put(tokenContext, harness.Bucket, "video", bytes.NewReader(content), nil)
			assert.NoError(t, err, "retry on a healthy cluster after a further %v", delay)
		}
	})
}

func TestHalfClosedWriteGetsAnErrorAndHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3, GatewayCount: 1})
	store, access, gateway := cluster.NewClient(), cluster.Manifest.S3, cluster.Gateways[0]
	require.NoError(t, store.CreateBucket(t.Context(), harness.Bucket))
	expected, err := store.Put(t.Context(), harness.Bucket, "key", bytes.NewReader([]byte("saved")), nil)
	require.NoError(t, err)
	signer := sigv4.NewSigner(access.AccessKeyID, access.SecretAccessKey, access.Region)

	for method, body := range map[string][]byte{http.MethodPut: []byte("abandoned"), http.MethodDelete: nil} {
		request, err := http.NewRequest(method, access.Endpoints[0]+"/"+harness.Bucket+"/key", bytes.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, signer.Sign(request, sigv4.UnsignedPayload, time.Now()))
		gateway.Pause()
		connection, err := net.Dial("tcp", gateway.Address)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, request.Write(connection))
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		gateway.Resume()

		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode, method)
		actual, err := store.Head(t.Context(), harness.Bucket, "key")
		require.NoError(t, err)
		require.Equal(t, expected.ETag, actual.ETag)
	}
}
