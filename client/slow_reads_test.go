package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestGetsThatQueueBehindASlowLinkSucceed(t *testing.T) {
	for name, test := range map[string]struct{ size, bytesPerSecond int }{
		"replies exceed the send queues": {protocol.MaxChunkBytes, 100 << 20},
		"queue outlasts the timeout":     {1 << 20, 2 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
				store.putContent("key", generateContent(test.size))
				reader := store.connect(client.Config{CacheBytes: client.CacheDisabled, BufferBytes: 2 << 30})
				store.cluster.Fabric.Block("other-client", "volume-2")
				store.cluster.Fabric.Block("other-client", "volume-3")
				store.cluster.Fabric.SetImpairment("volume-1", rpctest.Impairment{BytesPerSecond: test.bytesPerSecond})
				var gets sync.WaitGroup
				for range 80 {
					gets.Go(func() {
						object, err := reader.Get(t.Context(), bucket, "key", nil)
						if err == nil {
							assert.NoError(t, object.Close())
						} else {
							assert.ErrorIs(t, err, client.ErrOverloaded)
						}
					})
				}
				gets.Wait()
			})
		})
	}
}

func TestGetFailsInTimeIfItsClientIsCutOffAfterTheLookup(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", generateContent(1000))
		isolateClient := func(client.ObjectInfo) error {
			store.cluster.Fabric.Isolate(clientHost)
			return nil
		}
		duration := measureDuration(func() {
			_, err := store.readContent("key", &client.GetOptions{Check: isolateClient})
			require.ErrorIs(t, err, client.ErrUnavailable)
		})
		require.Less(t, duration, protocol.RefusalDeadline+time.Second)
	})
}
