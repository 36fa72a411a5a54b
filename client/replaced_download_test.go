package client_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestDownloadOfAReplacedVersionSurvivesAShortOutage(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		expected := generateContent(videoBytes)
		store.putContent("video", expected)
		object, err := store.Get(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		defer object.Close()
		store.putContent("video", nil)

		for _, volume := range store.cluster.Volumes {
			store.cluster.Fabric.Redirect(volume.Address, "nowhere:1")
			time.AfterFunc(time.Second, func() { store.cluster.Fabric.Redirect(volume.Address, volume.Address) })
		}
		store.cluster.Fabric.ResetConnections(clientHost)
		actual, err := io.ReadAll(object)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}
