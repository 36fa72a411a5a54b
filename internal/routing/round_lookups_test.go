package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestRoundIsSentWhetherOrNotItsLookupIs(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runWithLeader(t, func(t *testing.T, f *roundFixture) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if isCancelled {
				cancel()
			}
			f.router.JoinRound().WaitForStart() // This opens the connection.
			time.Sleep(time.Second / 10)

			go func() { _, _, _ = f.router.LookUpInRound(ctx, &protocol.LookupRequest{Bucket: "b", Key: "k"}) }()
			synctest.Wait()
			require.EqualValues(t, 2, f.requestCount.Load())
		})
	}
}

func TestLookupsAreHeldUntilTheirRoundStartsAndOnlyManyShareReads(t *testing.T) {
	for _, lookupCount := range []int{1, minSharedReadCount - 1, minSharedReadCount} {
		runWithLeader(t, func(t *testing.T, f *roundFixture) {
			var arrivedCount atomic.Int64
			protocol.MethodLookup.Handle(f.server,
				func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
					arrivedCount.Add(1)
					return newUnconfirmedRow(7, 3, 100), nil
				})
			f.router.JoinRound().WaitForStart() // The next round is due after roundInterval.

			var lookups sync.WaitGroup
			for range lookupCount {
				lookups.Go(func() {
					row, round, err := f.router.LookUpInRound(t.Context(), &protocol.LookupRequest{Bucket: "b", Key: "k"})
					if assert.NoError(t, err) {
						member := round.GetReadMember()
						assert.Equal(t, lookupCount >= minSharedReadCount, member.IsInGroup())
						assert.True(t, round.Confirm(t.Context(), row))
					}
				})
			}
			synctest.Wait()
			lookups.Go(func() { // This writes to the same connection.
				_, err := f.router.LookUp(t.Context(), &protocol.LookupRequest{Bucket: "b", Key: "other"})
				assert.NoError(t, err)
			})
			time.Sleep(roundInterval - time.Nanosecond)
			synctest.Wait()
			assert.EqualValues(t, 1, arrivedCount.Load())
			time.Sleep(time.Nanosecond)
			synctest.Wait()
			assert.EqualValues(t, 1+lookupCount, arrivedCount.Load())
			lookups.Wait()
		})
	}
}
