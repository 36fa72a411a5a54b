package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestPauseOfTheGatewayFailsNoRefreshOfItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pause := 4 * time.Second
		cache := newAccessKeyCache(func(ctx context.Context) ([]client.AccessKey, error) {
			time.Sleep(pause)
			pause = 0
			return []client.AccessKey{{ID: "key"}}, ctx.Err()
		}, t.TempDir())
		require.NoError(t, cache.refreshKeys(t.Context()))
	})
}
