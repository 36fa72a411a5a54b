package chunkio

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

const testChunkBytes = 4 << 20

// timeoutSender disconnects at its deadline.
type timeoutSender struct{ deadline time.Time }

func (s timeoutSender) IsDisconnected() bool { return time.Now().After(s.deadline) }

func withSender(ctx context.Context, timeout time.Duration) context.Context {
	return disconnect.WithDetector(ctx, timeoutSender{time.Now().Add(timeout)})
}

// serialLink transfers one chunk at a time.
type serialLink struct {
	*Writer
	turn          chan struct{}
	chunkTime     time.Duration
	transferCount int
}

func newSerialLink(chunkTime time.Duration) *serialLink {
	return &serialLink{Writer: &Writer{window: newWindow()}, turn: make(chan struct{}, 1), chunkTime: chunkTime}
}

// sendParts sends parts of one chunk concurrently, to uploadCount uploads. It returns the time of each refusal.
func (l *serialLink) sendParts(ctx context.Context, t *testing.T, partCount, uploadCount int) []time.Duration {
	var writes sync.WaitGroup
	refusals, startTime := make(chan time.Duration, partCount), time.Now()
	for index := range partCount {
		chunk := BodyChunk{UploadID: uint64(1 + index%uploadCount), IsFirst: true, BodyBytes: testChunkBytes}
		writes.Go(func() {
			err := l.window.runWrite(WithBodyChunk(ctx, chunk), testChunkBytes, false, l.transferChunk)
			if protocol.GetCode(err) == protocol.Code_OVERLOADED {
				refusals <- time.Since(startTime)
			} else if err != nil {
				assert.ErrorIs(t, err, disconnect.ErrDisconnected)
			}
		})
	}
	writes.Wait()
	refusalTimes := make([]time.Duration, len(refusals))
	for index := range refusalTimes {
		refusalTimes[index] = <-refusals
	}
	return refusalTimes
}

func (l *serialLink) transferChunk() error {
	l.turn <- struct{}{}
	time.Sleep(l.chunkTime)
	l.transferCount++
	<-l.turn
	return nil
}

func TestExcessUploadsAreRefusedOnceTheRateIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, ctx := newSerialLink(time.Second), withSender(t.Context(), time.Minute)
		time.AfterFunc(3*rateSampleDuration, func() {
			assert.ErrorIs(t, link.CheckBacklog(ctx, NewUploadID, 1<<30), errBacklogFull)
			assert.NoError(t, link.CheckBacklog(t.Context(), NewUploadID, 1<<30), "without a sender")
		})
		for _, refusalTime := range link.sendParts(ctx, t, 100, 100) {
			require.Less(t, refusalTime, 3*rateSampleDuration)
		}
		require.Greater(t, time.Duration(link.transferCount)*link.chunkTime, maxBacklogTime)
		require.Less(t, time.Duration(link.transferCount)*link.chunkTime, uploadQueueTimeout)
		require.NoError(t, link.CheckBacklog(ctx, NewUploadID, 1<<30), "on an idle link")
	})
}

func TestPartsOfOneUploadWaitUntilTheQueueTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusalTimes := newSerialLink(time.Second).sendParts(withSender(t.Context(), time.Minute), t, 100, 1)
		require.NotEmpty(t, refusalTimes)
		for _, refusalTime := range refusalTimes {
			require.Equal(t, uploadQueueTimeout, refusalTime)
		}
	})
}

func TestUploadsWithoutASenderAreNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, newSerialLink(time.Second).sendParts(t.Context(), t, 100, 100))
	})
}

func TestStallOfAFastLinkRefusesNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSerialLink(10 * time.Millisecond)
		time.AfterFunc(4*time.Second, func() {
			link.turn <- struct{}{}
			time.Sleep(10 * time.Second)
			<-link.turn
		})
		require.Empty(t, link.sendParts(withSender(t.Context(), time.Minute), t, 1500, 1500))
	})
}

func TestQueuedChunksOfDisconnectedSendersAreNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSerialLink(time.Second)
		link.sendParts(withSender(t.Context(), time.Second/2), t, 20, 20)
		require.Equal(t, 1, link.transferCount)
	})
}
