package test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestGatewayWithABlockedLogReportsServerErrors(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	gateway, pipePath := cluster.Gateways[0], filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	unreadPipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer unreadPipe.Close()
	logPath := gateway.LogFile
	defer func() { gateway.LogFile = logPath }()
	gateway.LogFile = pipePath
	gateway.Restart()
	defer gateway.Kill()
	sdk := testcluster.NewS3Client(cluster.Manifest.S3)
	for range 100 { // Their records exceed the pipe's 64 KiB.
		require.NoError(t, sdk.PutBytes(t.Context(), "photos", strings.Repeat("k", 1000), nil))
	}

	testcluster.KillNodes(cluster.Coordinators...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new("photos")},
		func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	require.ErrorContains(t, err, "StatusCode: 503")
}

func TestCoordinatorsAndVolumesWithABlockedLogServeRequests(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CoordinatorCount: 3, VolumeCount: 3})
	pipePath := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	unreadPipe, err := syscall.Open(pipePath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer syscall.Close(unreadPipe)
	for err == nil {
		_, err = syscall.Write(unreadPipe, []byte("\n"))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)

	nodes := slices.Concat(cluster.Coordinators, cluster.Volumes)
	testcluster.KillNodes(nodes...)
	defer testcluster.KillNodes(nodes...)
	for _, node := range nodes {
		logPath := node.LogFile
		node.LogFile = pipePath
		node.Start()
		node.LogFile = logPath
	}
	sdk := testcluster.NewS3Client(cluster.Manifest.S3)
	testcluster.WaitUntil(t, func() error { return sdk.PutBytes(t.Context(), "photos", "photo", []byte("photo")) })
}
