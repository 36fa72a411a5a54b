package client_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// connectThroughLink returns a client whose connections share bytesPerSecond.
func (f *fixture) connectThroughLink(bytesPerSecond rate.Limit) *client.Client {
	sender, err := client.New(client.Config{
		Coordinators: f.cluster.CoordinatorAddresses, CacheBytes: client.CacheDisabled,
		Dialer: narrowLink{f.cluster.NewNetwork("narrow"), rate.NewLimiter(bytesPerSecond, linkPacketBytes)},
	})
	require.NoError(f.t, err)
	return sender
}

func TestBurstOfPhotosOnASlowLinkIsStoredOrRefusedWithoutEffect(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		const photoCount, photoBytes, photosPerSecond = 100, 100_000, 3
		sender, photo := store.connectThroughLink(photosPerSecond*3*photoBytes), generateContent(photoBytes)
		defer sender.Close()
		var puts sync.WaitGroup
		for index := range photoCount {
			puts.Go(func() {
				for {
					_, err := sender.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(photo), nil)
					if err == nil || !assert.ErrorIs(t, err, client.ErrOverloaded) {
						return
					}
					time.Sleep(time.Second)
				}
			})
		}
		require.Less(t, measureDuration(puts.Wait).Seconds(), 1.5*photoCount/photosPerSecond)
	})
}

func TestPhotoPassesQueuedLargePutsOnASlowLink(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		sender, video := store.connectThroughLink(3<<20), generateContent(4<<20)
		defer sender.Close()
		var puts sync.WaitGroup
		defer puts.Wait()
		for index := range 20 {
			puts.Go(func() {
				_, err := sender.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(video), nil)
				if err != nil {
					assert.ErrorIs(t, err, client.ErrOverloaded)
				}
			})
		}
		time.Sleep(time.Second)
		_, err := sender.Put(t.Context(), bucket, "photo", bytes.NewReader(video[:100_000]), nil)
		require.NoError(t, err)
	})
}

func TestChunkArrivesOnASlowLinkWithoutReplies(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		sender, content := store.connectThroughLink(3*48<<10), generateContent(1<<20)
		defer sender.Close()
		_, err := sender.Put(t.Context(), bucket, "video", bytes.NewReader(content), nil)
		require.NoError(t, err)
		store.requireContent("video", content)
	})
}

func TestVideoOnASlowLinkOutlastsTheDeadlineOfAChunk(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		sender, content := store.connectThroughLink(3*100<<10), generateContent(protocol.MaxChunkBytes+1<<20)
		defer sender.Close()
		_, err := sender.Put(t.Context(), bucket, "video", bytes.NewReader(content), nil)
		require.NoError(t, err)
		store.requireContent("video", content)
	})
}
