package test

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

func encodeJPEG(t *testing.T, width int) []byte {
	t.Helper()
	picture := image.NewGray(image.Rect(0, 0, width, width*3/4))
	picture.Pix = testcluster.GenerateContent(len(picture.Pix))
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: 100}))
	return encoded.Bytes()
}

func TestPhotosSurviveKillOfEveryNode(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{})
	gateway := testcluster.NewS3Client(cluster.Manifest.S3)
	photos := make(map[string][]byte)
	for _, width := range []int{64, 600, 1600, 2800} {
		key := fmt.Sprintf("2026/photo %d.jpg", width)
		photos[key] = encodeJPEG(t, width)
		require.NoError(t, gateway.PutBytes(t.Context(), "photos", key, photos[key]))
	}
	require.Greater(t, len(photos["2026/photo 2800.jpg"]), protocol.MaxChunkBytes)
	require.NoError(t, gateway.PutBytes(t.Context(), "photos", "deleted.jpg", encodeJPEG(t, 64)))
	cluster.MustRun("rm", "photos/deleted.jpg")

	testcluster.KillNodes(cluster.GetNodes()...)
	for _, node := range cluster.GetNodes() {
		node.Start()
	}
	for _, node := range cluster.GetNodes() {
		node.WaitUntilReady()
	}

	for key, expected := range photos {
		actual, err := gateway.GetBytes(t.Context(), "photos", key)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "content of %s", key)
	}
	_, err := gateway.GetBytes(t.Context(), "photos", "deleted.jpg")
	requireS3Error(t, err, "NoSuchKey")
	waitUntilHealthy(cluster)
	require.NoError(t, gateway.PutBytes(t.Context(), "photos", "later.jpg", encodeJPEG(t, 64)))
	cluster.MustRun("fsck", "--deep")
}

func TestNoRequestFailsWhenLeaderAndVolumeAreKilled(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{})
	load := cluster.StartLoad()
	leader := cluster.WaitForLeader()
	leader.Kill()
	load.WaitForRequests()
	cluster.Volumes[0].Kill()
	load.WaitForRequests()
	leader.Restart()
	cluster.Volumes[0].Restart()
	load.StopAndVerify()
	cluster.WaitForMetric("zalstore_txns_in_doubt", 0, cluster.Coordinators...)
	cluster.WaitForMetric("zalstore_volume_staged_bytes", 0, cluster.Volumes...)
}
