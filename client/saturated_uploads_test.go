package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// timeoutSender is an S3 client that disconnects at its deadline. As in a gateway, that does not cancel the context.
type timeoutSender struct{ deadline time.Time }

func (s timeoutSender) IsDisconnected() bool { return time.Now().After(s.deadline) }

func TestPartsOnASaturatedLinkAreStoredOrRefusedBeforeTheSenderTimesOut(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Large uploads that saturate a gateway's link all time out", Failure: "exceeded the sender's timeout",
	})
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
