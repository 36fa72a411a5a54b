package chunkio

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/admission"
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
	transferError error
	transferCount int
	// receiveTime is how long a sender needs for its chunk.
	receiveTime time.Duration
}

func newSerialLink(chunkTime time.Duration) *serialLink {
	return &serialLink{Writer: &Writer{window: newWindow()}, turn: make(chan struct{}, 1), chunkTime: chunkTime}
}

// sendPart sends a part of one chunk.
func (l *serialLink) sendPart(ctx context.Context, uploadID, number int) error {
	transfer, err := l.AdmitTransfer(ctx, TransferRequest{
		Name: fmt.Sprint(uploadID, number), UploadID: uint64(uploadID), BodyBytes: testChunkBytes,
	})
	if err != nil {
		return err
	}
	defer transfer.Close()
	time.Sleep(l.receiveTime)
	ctx = WithBodyChunk(transfer.Attach(ctx), BodyChunk{IsFirst: true, OnStart: func() {}})
	return l.window.runWrite(ctx, testChunkBytes, false, l.transferChunk)
}

// sendParts sends parts concurrently, to uploadCount uploads. It returns the time of each refusal.
func (l *serialLink) sendParts(ctx context.Context, t *testing.T, partCount, uploadCount int) []time.Duration {
	var writes sync.WaitGroup
	refusals, startTime := make(chan time.Duration, partCount), time.Now()
	for index := range partCount {
		writes.Go(func() {
			if err := l.sendPart(ctx, 1+index%uploadCount, index); protocol.GetCode(err) == protocol.Code_OVERLOADED {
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
	return l.transferError
}

func (l *serialLink) getLoad() queueLoad {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	return l.uploads.total
}

func TestBacklogWithinTheSendersTimeoutIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 50
		require.Empty(t, newSerialLink(time.Second).sendParts(withSender(t.Context(), time.Minute), t, partCount, partCount))
	})
}

func TestExcessUploadsWaitUnreadAndAreRefusedBeforeTheSenderTimesOut(t *testing.T) {
	for _, uploadCount := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			link, startTime := newSerialLink(time.Second), time.Now()
			time.AfterFunc(admissionTimeout/2, func() {
				assert.LessOrEqual(t, time.Duration(link.getLoad().admittedCount)*link.chunkTime, maxBacklogTime+time.Second)
			})
			refusalTimes := link.sendParts(withSender(t.Context(), time.Minute), t, 100, uploadCount)
			require.NotEmpty(t, refusalTimes)
			for _, refusalTime := range refusalTimes {
				require.Equal(t, admissionTimeout, refusalTime)
			}
			require.Equal(t, 100-len(refusalTimes), link.transferCount)
			require.Equal(t, time.Duration(link.transferCount)*link.chunkTime, time.Since(startTime), "link was idle")
			require.Less(t, time.Since(startTime), time.Minute)
			require.Zero(t, link.getLoad())
			require.Empty(t, link.uploads.callers)
		})
	}
}

func TestRetriesKeepTheirPositionUnderASustainedBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, partCount, attemptCount = 150, 5, 5
		link := newSerialLink(time.Second)
		var senders sync.WaitGroup
		for index := range senderCount {
			senders.Go(func() {
				for number := range partCount {
					err := errUploadQueueFull
					for attempt := 0; attempt < attemptCount && err != nil; attempt++ {
						time.Sleep(time.Duration(attempt) * time.Second)
						err = link.sendPart(withSender(t.Context(), time.Minute), 1+index, number)
					}
					assert.NoError(t, err)
				}
			})
		}
		senders.Wait()
		require.Equal(t, senderCount*partCount, link.transferCount)
	})
}

func TestOverloadRefusesWholeUploadsOfABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount, partCount = 10, 10
		link := newSerialLink(time.Second)
		var hasRefusedPart [uploadCount]atomic.Bool
		var senders sync.WaitGroup
		for number := range partCount {
			for index := range uploadCount {
				senders.Go(func() {
					if link.sendPart(withSender(t.Context(), time.Minute), 1+index, number) != nil {
						hasRefusedPart[index].Store(true)
					}
				})
				time.Sleep(50 * time.Millisecond)
			}
		}
		senders.Wait()
		completeCount := 0
		for index := range uploadCount {
			if !hasRefusedPart[index].Load() {
				completeCount++
			}
		}
		require.GreaterOrEqual(t, completeCount, 4, "the link carried %d parts", link.transferCount)
	})
}

func TestAnotherCallerAndSmallWritesPassTheWaitingUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, ctx := newSerialLink(time.Second), withSender(t.Context(), time.Minute)
		var isDone atomic.Bool
		time.AfterFunc(maxBacklogTime+time.Second/2, func() {
			assert.NoError(t, link.window.runWrite(ctx, 100<<10, true, func() error { return nil }))
			assert.NoError(t, link.sendPart(admission.NewTicket(ctx, new(admission.Caller)), 1000, 1))
			assert.Greater(t, link.getLoad().waiterCount, 50)
			isDone.Store(true)
		})
		link.sendParts(ctx, t, 100, 10)
		require.True(t, isDone.Load())
	})
}

func TestAnotherCallerPassesChunksThatSlowSendersDeliverTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, ctx := newSerialLink(time.Second), withSender(t.Context(), time.Minute)
		link.receiveTime = time.Second
		var isDone atomic.Bool
		time.AfterFunc(5*time.Second, func() {
			assert.NoError(t, link.sendPart(admission.NewTicket(ctx, new(admission.Caller)), 1000, 1))
			assert.Greater(t, link.getLoad().admittedCount, 20)
			isDone.Store(true)
		})
		require.Empty(t, link.sendParts(ctx, t, 45, 10))
		require.True(t, isDone.Load())
	})
}

func TestWaitersBeyondTheLimitAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = initialBacklogBytes/testChunkBytes + maxWaiterCount + 1
		refusalTimes := newSerialLink(time.Second).sendParts(withSender(t.Context(), time.Minute), t, partCount, 1)
		require.Equal(t, []time.Duration{0, admissionTimeout}, refusalTimes[:2])
	})
}

func TestRequestThatMustNotWaitIsRefusedOnlyByAFullBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, ctx := newSerialLink(time.Second), withSender(t.Context(), time.Minute)
		request := TransferRequest{BodyBytes: testChunkBytes, MustNotWait: true}
		time.AfterFunc(time.Second, func() {
			_, err := link.AdmitTransfer(ctx, request)
			assert.ErrorIs(t, err, errUploadQueueFull)
		})
		require.Empty(t, link.sendParts(ctx, t, 30, 30))
		transfer, err := link.AdmitTransfer(ctx, request)
		require.NoError(t, err)
		transfer.Close()
	})
}

func TestSlowSendersDoNotOccupyTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSerialLink(time.Millisecond)
		link.receiveTime = 10 * time.Minute
		require.Empty(t, link.sendParts(withSender(t.Context(), time.Hour), t, 1000, 1000))
	})
}

func TestStalledSendersAreAllAdmitted(t *testing.T) {
	for _, isCongested := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			link, ctx := newSerialLink(time.Millisecond), withSender(t.Context(), time.Hour)
			if isCongested {
				link.uploads.congestionTime = time.Now()
			}
			var senders sync.WaitGroup
			for range maxWaiterCount {
				senders.Go(func() {
					transfer, err := link.AdmitTransfer(ctx, TransferRequest{BodyBytes: maxShortBodyBytes})
					assert.NoError(t, err)
					time.Sleep(time.Minute)
					transfer.Close()
				})
			}
			time.Sleep(maxBacklogTime)
			assert.Zero(t, link.getLoad())
			senders.Wait()
			require.Zero(t, link.uploads.receivingBytes)
		})
	}
}

func TestChunksThatSlowSendersDeliverTogetherExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSerialLink(time.Second)
		link.receiveTime = 5 * time.Second
		refusalTimes := link.sendParts(withSender(t.Context(), time.Minute), t, 100, 100)
		require.NotEmpty(t, refusalTimes)
		require.Less(t, refusalTimes[len(refusalTimes)-1], time.Minute)
	})
}

func TestOutageFailsTheWaitingUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSerialLink(3 * time.Second)
		link.transferError = protocol.Errorf(protocol.Code_UNAVAILABLE, "no leader")
		link.uploads.congestionTime = time.Now()
		var senders sync.WaitGroup
		for index := range 100 {
			senders.Go(func() {
				err := link.sendPart(withSender(t.Context(), time.Minute), 1, index)
				assert.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
			})
		}
		senders.Wait()
		require.LessOrEqual(t, link.transferCount, minAdmittedCount+1)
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
		link.sendParts(withSender(t.Context(), time.Second/2), t, 100, 20)
		require.Equal(t, 1, link.transferCount)
	})
}
