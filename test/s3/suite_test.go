// Package s3_test tests the S3 API with aws-sdk-go-v2, minio-go and hand-built requests. The gateways run in the test
// process, so that the race detector sees them, on top of a multi-process cluster.
package s3_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"github.com/stretchr/testify/suite"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}

func TestS3(t *testing.T) {
	t.Parallel()
	suite.Run(t, &s3Suite{cellCount: 1})
}

func TestS3WithCells(t *testing.T) {
	t.Parallel()
	suite.Run(t, &s3Suite{cellCount: 3})
}

// s3Suite shares one cluster among its tests, and gives each test a new bucket.
type s3Suite struct {
	suite.Suite
	*require.Assertions

	cellCount     int
	cluster       *testcluster.Cluster
	store         *client.Client
	plain, secure *testGateway
	httpClient    *http.Client
	signer        *sigv4.Signer
	sdk           *s3.Client

	ctx         context.Context
	bucket      string
	bucketCount int
}

func (s *s3Suite) SetupSuite() {
	s.Assertions = s.Require()
	s.cluster = testcluster.Start(s.T(), testcluster.Options{VolumeCount: 3, CellCount: s.cellCount})
	s.store = s.cluster.NewClient()
	certificate := fixture.GenerateCertificate(s.T())
	s.plain = s.startGateway(gateway.Config{})
	s.secure = s.startGateway(gateway.Config{
		Region: "eu-west-1", Domain: "s3.localhost", TLSCertificateFile: certificate.File, TLSKeyFile: certificate.KeyFile,
	})
	s.httpClient = &http.Client{
		Transport: &http.Transport{
			DialContext: dialLoopback, TLSClientConfig: &tls.Config{RootCAs: certificate.Roots}, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       testcluster.WaitTimeout,
	}
	s.T().Cleanup(s.httpClient.CloseIdleConnections)
	access := s.cluster.Manifest.S3
	s.signer = sigv4.NewSigner(access.AccessKeyID, access.SecretAccessKey, access.Region)
	s.sdk = s.newSDKClient(s.plain.url)
}

func (s *s3Suite) SetupTest() {
	s.Assertions, s.ctx = s.Require(), s.T().Context()
	s.bucket = s.createBucket()
}

// skipWithCells precedes a slow test whose subject is the same in every cell.
func (s *s3Suite) skipWithCells() {
	if s.cellCount > 1 {
		s.T().Skip("TestS3 runs it")
	}
}

func (s *s3Suite) createBucket() string {
	s.bucketCount++
	bucket := fmt.Sprintf("bucket-%03d", s.bucketCount)
	_, err := s.sdk.CreateBucket(s.ctx, &s3.CreateBucketInput{Bucket: &bucket})
	s.NoError(err)
	return bucket
}

// dialLoopback connects virtual hosts to the local machine without DNS.
func dialLoopback(ctx context.Context, network, address string) (net.Conn, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+port)
}

type testGateway struct {
	port     int
	address  string
	url      string
	registry *prometheus.Registry
	// stop waits for the result of gateway.Run.
	stop func() error
}

func (s *s3Suite) startGateway(config gateway.Config) *testGateway {
	t := s.T()
	clientConfig, err := client.ReadConfig(s.cluster.ManifestPath)
	s.NoError(err)
	config.Client, err = client.New(clientConfig)
	s.NoError(err)
	t.Cleanup(func() { config.Client.Close() })

	started := &testGateway{port: testcluster.ReservePorts(t, 1), registry: prometheus.NewRegistry()}
	started.address = fmt.Sprint("127.0.0.1:", started.port)
	started.url = "http://" + started.address
	if config.TLSKeyFile != "" {
		started.url = "https://" + started.address
	}
	var isReady atomic.Bool
	config.ListenAddress = started.address
	config.Registerer = started.registry
	config.SetReadiness = func(cause error) {
		isReady.Store(cause == nil)
	}
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- gateway.Run(ctx, config) }()
	started.stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { require.NoError(t, started.stop()) })
	s.waitUntil("the gateway is ready", isReady.Load)
	return started
}

func (s *s3Suite) waitUntil(description string, condition func() bool) {
	testcluster.WaitUntil(s.T(), func() error {
		if !condition() {
			return fmt.Errorf("expected that %s", description)
		}
		return nil
	})
}

// newSDKClient returns a client with the SDK's default settings, except that it does not retry.
func (s *s3Suite) newSDKClient(endpoint string, modifiers ...func(*s3.Options)) *s3.Client {
	options := testcluster.NewS3Client(s.cluster.Manifest.S3).Options()
	options.BaseEndpoint, options.HTTPClient = &endpoint, s.httpClient
	return s3.New(options, modifiers...)
}

func withCredentials(accessKeyID, secret string) func(*s3.Options) {
	return func(options *s3.Options) {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secret}, nil
		})
	}
}

func (s *s3Suite) newMinioClient(target *testGateway, sendsTrailers bool) *minio.Client {
	access := s.cluster.Manifest.S3
	minioClient, err := minio.New(target.address, &minio.Options{
		Creds:  credentials.NewStaticV4(access.AccessKeyID, access.SecretAccessKey, ""),
		Secure: target == s.secure, Transport: s.httpClient.Transport, TrailingHeaders: sendsTrailers, MaxRetries: 1,
	})
	s.NoError(err)
	return minioClient
}
