package simulation

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/history"
)

// s3HostName is the machine of all S3 callers. Network faults reach them through their gateways' hosts.
const s3HostName = "s3-caller"

// runGateway serves S3 on host through goClient until ctx ends.
func (w *workload) runGateway(
	ctx context.Context, name string, host *rpctest.Host, goClient *client.Client, logger *slog.Logger,
) {
	err := gateway.Run(ctx,
		gateway.Config{Client: goClient, ListenAddress: formatAddress(name), Listen: host.Listen, Logger: logger})
	if err != nil && ctx.Err() == nil {
		w.cluster.reportViolation("gateway of %s exited: %w", name, err)
	}
}

func (w *workload) createAccessKey(ctx context.Context, goClient *client.Client) (err error) {
	if w.cluster.HasGateways && w.accessKey.ID == "" {
		grants := []client.Grant{{Bucket: bucket, Actions: client.AllActions}}
		w.accessKey, err = goClient.CreateAccessKey(ctx, "simulation", grants)
	}
	return err
}

func newS3Transport(fabric *rpctest.Fabric) *http.Transport {
	host := fabric.NewHost(s3HostName)
	return &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return host.Dial(ctx, address)
	}}
}

// newS3Store returns a store that calls the gateway on the host name.
func (w *workload) newS3Store(name string, transport http.RoundTripper) history.Store {
	return history.NewS3Store(s3.New(s3.Options{
		BaseEndpoint: aws.String("http://" + formatAddress(name)),
		UsePathStyle: true,
		Region:       gateway.DefaultRegion,
		Retryer:      aws.NopRetryer{},
		HTTPClient:   &http.Client{Transport: transport},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: w.accessKey.ID, SecretAccessKey: w.accessKey.Secret}, nil
		}),
	}), bucket)
}
