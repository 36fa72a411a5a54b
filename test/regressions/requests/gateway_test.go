package requests

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// startGateway serves store on the fabric of f until the end of the test. It returns an access key with all grants for
// harness.Bucket, and an HTTP client that reaches the gateway.
func startGateway(t *testing.T, f *harness.Fixture, store *client.Client) (manifest.S3, *http.Client) {
	const address = "s3:9000"
	grants := []client.Grant{{Bucket: harness.Bucket, Actions: client.AllActions}}
	key, err := f.Store.CreateAccessKey(t.Context(), "application", grants)
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		listen := f.Cluster.Fabric.NewHost("s3").Listen
		_ = gateway.Run(t.Context(), gateway.Config{Client: store, ListenAddress: address, Listen: listen})
	})
	time.Sleep(time.Second)

	host := f.Cluster.Fabric.NewHost("application")
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return host.Dial(ctx, address)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return manifest.S3{
		Endpoints: []string{"http://" + address}, Region: gateway.DefaultRegion,
		AccessKeyID: key.ID, SecretAccessKey: key.Secret,
	}, &http.Client{Transport: transport}
}
