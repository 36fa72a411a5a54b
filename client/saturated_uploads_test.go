package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// timeoutSender is an S3 client that disconnects at its deadline. As in a gateway, that does not cancel the context.
type timeoutSender struct{ deadline time.Time }

func (s timeoutSender) IsDisconnected() bool { return time.Now().After(s.deadline) }

func TestPartsOnASaturatedLinkAreStoredOrRefusedBeforeTheSenderTimesOut(t *testing.T) {
	// The link carries the replicas of one part in 2 s, so all parts take 80 s.
	const partBytes, uploadCount, senderTimeout = 512 << 10, 40, time.Minute
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		limiter := rate.NewLimiter(protocol.ReplicaCount*partBytes/2, linkPacketBytes)
		gateway, err := client.New(client.Config{
			Coordinators: store.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled,
			Dialer: narrowLink{store.cluster.NewNetwork("gateway"), limiter},
		})
		require.NoError(t, err)
		defer gateway.Close()
		uploads := make([]client.Upload, uploadCount)
		for index := range uploads {
			uploads[index] = store.createUpload(fmt.Sprint(index))
		}
		content, sender := generateContent(partBytes), timeoutSender{time.Now().Add(senderTimeout)}
		ctx := disconnect.WithDetector(t.Context(), sender)
		results, hasTimedOut := make([]error, uploadCount), make([]bool, uploadCount)
		var requests sync.WaitGroup
		for index, upload := range uploads {
			requests.Go(func() {
				_, results[index] = gateway.PutPart(ctx, upload, 1, bytes.NewReader(content), nil)
				hasTimedOut[index] = sender.IsDisconnected()
			})
		}
		requests.Wait()
		storedCount, timeoutCount := 0, 0
		for index, err := range results {
			if hasTimedOut[index] {
				timeoutCount++
			} else if !errors.Is(err, client.ErrOverloaded) {
				require.NoError(t, err)
				storedCount++
			}
		}
		require.Positive(t, storedCount)
		require.Zero(t, timeoutCount, "%d of %d parts exceeded the sender's timeout of %v",
			timeoutCount, uploadCount, senderTimeout)
	})
}

func TestLargePutsThatAreRetriedOnASaturatedLinkUseMostOfIt(t *testing.T) {
	// The link carries the replicas of one chunk in 1 s.
	const chunkBytes, chunkCount, senderCount, senderTimeout = 4 << 20, 3, 30, time.Minute
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		gateway := store.connectThroughLink(protocol.ReplicaCount * chunkBytes)
		defer gateway.Close()
		content, startTime := generateContent(chunkCount*chunkBytes), time.Now()
		var storedCount atomic.Int64
		var senders sync.WaitGroup
		for index := range senderCount {
			senders.Go(func() {
				for ; time.Since(startTime) < 20*time.Second; time.Sleep(time.Second) {
					sender := timeoutSender{time.Now().Add(senderTimeout)}
					_, err := gateway.Put(disconnect.WithDetector(t.Context(), sender), bucket, fmt.Sprint(index),
						bytes.NewReader(content), &client.PutOptions{Size: int64(len(content))})
					assert.False(t, sender.IsDisconnected(), "put exceeded the sender's timeout of %v", senderTimeout)
					if err == nil {
						storedCount.Add(1)
					} else {
						assert.ErrorIs(t, err, client.ErrOverloaded)
					}
				}
			})
		}
		senders.Wait()
		require.Greater(t, float64(storedCount.Load()*chunkCount)/time.Since(startTime).Seconds(), 0.85)
	})
}
