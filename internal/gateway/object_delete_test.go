package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func TestBulkDeleteReportsOverloadOnlyWithoutEffect(t *testing.T) {
	for firstResult, expected := range map[error]s3error.Code{
		nil:                          s3error.ServiceUnavailable,
		client.ErrOutcomeUnknown:     s3error.ServiceUnavailable,
		client.ErrPreconditionFailed: s3error.SlowDown,
		client.ErrOverloaded:         s3error.SlowDown,
	} {
		synctest.Test(t, func(t *testing.T) {
			var startedCount atomic.Int64
			keys := make([]string, maxDeleteKeyCount) // The deletes of one key have the lowest concurrency.
			_, err := newKeyShare(nil).runDeletes(t.Context(), keys, func(index int) error {
				startedCount.Add(1)
				time.Sleep(time.Second)
				if index == 0 {
					time.Sleep(time.Second)
					return firstResult
				}
				return client.ErrOverloaded
			})
			require.Equal(t, expected, translateError(err).Code, firstResult)
			require.EqualValues(t, maxBulkDeletesPerKey/maxBulkDeleteWeight, startedCount.Load())
		})
	}
}
