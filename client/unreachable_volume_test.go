package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestPutFailsInTimeIfItReachesTwoOfThreeVolumes(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		content := generateContent(400_000)
		store.putContent("key", content)
		store.cluster.Fabric.Block(clientHost, "volume-1")
		for range 3 {
			duration := measureDuration(func() {
				_, err := store.Put(t.Context(), bucket, "other", bytes.NewReader(content), nil)
				require.Error(t, err)
			})
			require.Less(t, duration, protocol.RefusalDeadline+time.Second)
		}
		store.requireAbsent("other")
	})
}
