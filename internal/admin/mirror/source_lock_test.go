package mirror

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestLockEnabledAfterTheStartIsLoggedAndStopsNoCopy(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		var log strings.Builder
		f.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		stop := f.start(func(client.ObjectInfo) {})
		time.Sleep(time.Second)
		require.NoError(f, f.store.SetVersioning(f.Context(), "source", client.VersioningEnabled))
		require.NoError(f, f.store.SetBucketLock(f.Context(), "source", client.DefaultRetention{}))
		time.Sleep(2 * lockCheckInterval)
		f.put("key", strings.NewReader("photo"))
		time.Sleep(time.Second)
		stop()

		require.Len(f, f.listETags("copy"), 1)
		require.Equal(f, 1, strings.Count(log.String(), "--skip-locks"), log.String())
		require.ErrorIs(f, Run(f.Context(), f.config), ErrSourceHasLock)
	})
}
