package regressions

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestFollowerLogsTheCallerOfARelayedDelete(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	runWithCluster(t, clustertest.Config{
		CoordinatorCount: 3, VolumeCount: 3,
		ConfigureCoordinator: func(config *coordinator.Config) { config.RequestLogger = logger },
	}, func(t *testing.T, f *fixture) {
		leader, _ := f.splitCoordinators()
		f.cluster.Fabric.Block("client", leader.Name)
		require.NoError(t, f.store.Delete(t.Context(), bucket, "photo", nil))
		synctest.Wait()
		require.Regexp(t, `msg="change relayed" operation=DeleteObject bucket=\S+ key=photo role=\S+ remote_address=client`,
			log.String())
	})
}
