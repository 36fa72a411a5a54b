package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestQueuedBulkDeletesShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, startTime := newKeyShare(nil), time.Now()
		var deletes sync.WaitGroup
		for range maxConcurrencyPerKey * maxBulkDeletesPerKey {
			deletes.Go(func() {
				assert.ErrorIs(t, share.runBulkDelete(t.Context(), func() error {
					time.Sleep(protocol.UnavailableTimeout)
					return client.ErrUnavailable
				}), client.ErrUnavailable)
			})
		}
		deletes.Wait()
		require.Less(t, time.Since(startTime), protocol.RefusalDeadline)
		require.NoError(t, share.runBulkDelete(t.Context(), func() error { return nil }))
	})
}
