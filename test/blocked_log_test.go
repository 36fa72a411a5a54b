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

// createFullPipe returns the path of a named pipe on which every write blocks.
func createFullPipe(t *testing.T) string {
	pipePath := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	unreadPipe, err := syscall.Open(pipePath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(unreadPipe) })
	for err == nil {
		_, err = syscall.Write(unreadPipe, []byte("\n"))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	return pipePath
}

func TestFailedNodeWithABlockedLogExits(t *testing.T) {
	node := startCluster(t, testcluster.Options{CoordinatorCount: 1, VolumeCount: 3}).Volumes[0]
	node.Kill()
	defer node.Kill()
	logPath := node.LogFile
	node.LogFile = createFullPipe(t)
	node.Argv = append(node.Argv, "--secret-file", filepath.Join(t.TempDir(), "absent"))
	node.Start()
	node.LogFile = logPath
	node.WaitForExit()
}

func TestCoordinatorsAndVolumesWithABlockedLogServeRequests(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CoordinatorCount: 3, VolumeCount: 3})
	pipePath := createFullPipe(t)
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
