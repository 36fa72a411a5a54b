package test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestSecondSiteAcceptsImportedAccessKeys(t *testing.T) {
	f := newMirrorFixture(t, smallCluster, "--to-cluster")
	firstSite, secondSite, ctx := f.source, f.destination, t.Context()
	reader, err := f.sourceStore.CreateAccessKey(ctx, "reader", []client.Grant{{Bucket: "photos"}})
	require.NoError(t, err)
	access := firstSite.Manifest.S3
	access.AccessKeyID, access.SecretAccessKey = reader.ID, reader.Secret
	presigned, err := s3.NewPresignClient(testcluster.NewS3Client(access).Client).PresignGetObject(ctx,
		&s3.GetObjectInput{Bucket: new("photos"), Key: new("cat")})
	require.NoError(t, err)
	access.Endpoints = secondSite.Manifest.S3.Endpoints
	application := testcluster.NewS3Client(access)
	mustPutText(t, firstSite, "cat", "photo")
	f.mustRunOnce()

	runImport := func(arguments ...string) testcluster.Result {
		return secondSite.Run(append([]string{"key", "import", "--from-cluster", firstSite.ManifestPath}, arguments...)...)
	}
	requireFailure(t, runImport(), exitFailure, "This imports 2 access keys")
	require.Contains(t, runImport(reader.ID, "ZKABSENT", "--yes").Stderr, `has the ID "ZKABSENT"`)
	_, err = application.GetBytes(ctx, "photos", "cat")
	require.ErrorContains(t, err, "InvalidAccessKeyId")

	result := runImport(strings.ToLower(reader.ID), "--yes")
	require.Contains(t, result.Stdout, "Imported 1 access key; 0 already existed", result.Stderr)
	require.NotContains(t, result.Stdout+result.Stderr, reader.Secret)
	require.Contains(t, runImport("--yes").Stdout, "Imported 1 access key; 1 already existed")

	content, err := application.GetBytes(ctx, "photos", "cat")
	require.NoError(t, err)
	require.Equal(t, "photo", string(content))
	require.ErrorContains(t, application.PutBytes(ctx, "photos", "cat", nil), "AccessDenied")
	require.Equal(t, "photo", mustGetThroughEndpoint(t, presigned.URL, access.Endpoints[0]))

	require.NoError(t, f.sourceStore.RevokeAccessKey(ctx, reader.ID))
	_, onlyInDestination, _ := strings.Cut(runImport().Stdout, "The source lacks these keys")
	require.Contains(t, onlyInDestination, reader.ID)

	requireFailure(t, firstSite.Run("key", "import", "--from-cluster", secondSite.ManifestPath, reader.ID, "--yes"),
		exitFailure, "has been revoked")

	reader.ID = "AKIDWITHOTHERGRANTS1"
	require.NoError(t, f.destinationStore.ImportAccessKey(ctx, reader))
	reader.Grants[0].CanWrite = true
	require.NoError(t, f.sourceStore.ImportAccessKey(ctx, reader))
	requireFailure(t, runImport("--yes"), exitFailure, "another secret or other grants")
}

// mustGetThroughEndpoint sends a get of url to another gateway, as a changed DNS record would.
func mustGetThroughEndpoint(t *testing.T, url, endpoint string) string {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(endpoint, "http://"))
	}}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}
