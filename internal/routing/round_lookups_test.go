package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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
