package s3_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

// uploadMethod is one way in which users store an object.
type uploadMethod struct {
	name   string
	upload func(key string, content []byte) error
}

// BenchmarkUpload stores one object at a time through each interface. It also reports the CPU time of all servers.
func BenchmarkUpload(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{
		Environment: []string{"ZALSTORE_CACHE_SIZE=64MB", "ZALSTORE_WRITE_CACHE_SIZE=16MB"},
	})
	methods := listUploadMethods(b, cluster)
	for _, size := range []int{3_000, 700_000, 5_000_000, 150_000_000} {
		content := testcluster.GenerateContent(size)
		for _, method := range methods {
			b.Run(fmt.Sprintf("%d/%s", size, method.name), func(b *testing.B) {
				require.NoError(b, method.upload(rand.Text(), content))
				b.SetBytes(int64(size))
				startSeconds := sumCPUSeconds(b, cluster)
				for b.Loop() {
					require.NoError(b, method.upload(rand.Text(), content))
				}
				b.ReportMetric((sumCPUSeconds(b, cluster)-startSeconds)*1000/float64(b.N), "server-ms/op")
			})
		}
	}
}

func sumCPUSeconds(b *testing.B, cluster *testcluster.Cluster) (totalSeconds float64) {
	for _, node := range cluster.GetNodes() {
		seconds, err := node.ReadMetric("process_cpu_seconds_total")
		require.NoError(b, err)
		totalSeconds += seconds
	}
	return totalSeconds
}

func listUploadMethods(b *testing.B, cluster *testcluster.Cluster) []uploadMethod {
	ctx, store, access := b.Context(), newVideoStore(b, cluster), cluster.Manifest.S3
	secureClient, goClient := startSecureGateway(b, cluster), cluster.NewClient()
	minioClient, err := minio.New(cluster.Gateways[0].Address, &minio.Options{
		Creds: credentials.NewStaticV4(access.AccessKeyID, access.SecretAccessKey, ""), Region: access.Region,
	})
	require.NoError(b, err)
	path, fileBytes := filepath.Join(b.TempDir(), "content"), 0
	return []uploadMethod{
		{"unsigned", func(key string, content []byte) error {
			return store.uploadWhole(ctx, key, bytes.NewReader(content), int64(len(content)))
		}},
		{"signed", func(key string, content []byte) error { return store.PutBytes(ctx, store.bucket, key, content) }},
		{"signed-chunks", func(key string, content []byte) error {
			_, err := minioClient.PutObject(ctx, store.bucket, key, bytes.NewReader(content), int64(len(content)),
				minio.PutObjectOptions{DisableMultipart: true})
			return err
		}},
		{"https-trailer", func(key string, content []byte) error {
			return secureClient.PutBytes(ctx, store.bucket, key, content)
		}},
		{"multipart", func(key string, content []byte) error {
			return store.uploadParts(ctx, key, bytes.NewReader(content), int64(len(content)))
		}},
		{"go-client", func(key string, content []byte) error {
			_, err := goClient.Put(ctx, store.bucket, key, bytes.NewReader(content),
				&client.PutOptions{Size: int64(len(content))})
			return err
		}},
		{"command-line", func(key string, content []byte) error {
			if fileBytes != len(content) {
				fileBytes = len(content)
				require.NoError(b, os.WriteFile(path, content, 0o600))
			}
			cluster.MustRun("put", path, store.bucket+"/"+key)
			return nil
		}},
	}
}

// startSecureGateway returns a client of a further gateway, which serves HTTPS.
func startSecureGateway(b *testing.B, cluster *testcluster.Cluster) testcluster.S3Client {
	certificate, access := fixture.GenerateCertificate(b), cluster.Manifest.S3
	node := cluster.AddNode(manifest.RoleGateway, "--tls-cert", certificate.File, "--tls-key", certificate.KeyFile)
	access.Endpoints = []string{"https://" + node.Address}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: certificate.Roots}}
	b.Cleanup(transport.CloseIdleConnections)
	return testcluster.S3Client{Client: s3.New(testcluster.NewS3Client(access).Options(), func(options *s3.Options) {
		options.HTTPClient = &http.Client{Transport: transport}
	})}
}
