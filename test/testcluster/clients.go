package testcluster

import (
	"bytes"
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

// NewClient returns a Go client that has no cache, so every get reads a volume.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	config, err := client.ReadConfig(c.ManifestPath)
	require.NoError(c.t, err)
	config.CacheBytes = -1
	store, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

// NewOperator is NewCellOperator for cell 0.
func (c *Cluster) NewOperator() *operator.Client {
	c.t.Helper()
	return c.NewCellOperator(0)
}

// NewCellOperator returns an administrative client of cell, whose RPC and Router fields can call any method.
func (c *Cluster) NewCellOperator(cell int) *operator.Client {
	c.t.Helper()
	secret, err := rpc.ReadSecretFile(c.Manifest.SecretFile)
	require.NoError(c.t, err)
	network, err := rpc.NewTLSNetwork(secret)
	require.NoError(c.t, err)
	admin := operator.NewClient(network, c.Manifest.ListCells()[cell].Coordinators)
	c.t.Cleanup(admin.Close)
	return admin
}

// S3Client is an AWS SDK client that never retries, so a test sees every failed request.
type S3Client struct {
	*s3.Client
}

// NewS3Client returns a client of the first endpoint of access, such as Cluster.Manifest.S3.
func NewS3Client(access manifest.S3) S3Client {
	return S3Client{s3.New(s3.Options{
		BaseEndpoint: aws.String(access.Endpoints[0]),
		Region:       access.Region,
		Retryer:      aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: access.AccessKeyID, SecretAccessKey: access.SecretAccessKey}, nil
		}),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})}
}

// PutBytes stores content with one PutObject request.
func (c S3Client) PutBytes(ctx context.Context, bucket, key string, content []byte) error {
	_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(content)})
	return err
}

// GetBytes returns the whole content of an object.
func (c S3Client) GetBytes(ctx context.Context, bucket, key string) ([]byte, error) {
	output, err := c.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}
