package requests

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestFollowerLogsTheCallerOfARelayedDelete(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	harness.RunWithCluster(t, clustertest.Config{
		CoordinatorCount: 3, VolumeCount: 3,
		ConfigureCoordinator: func(config *coordinator.Config) { config.RequestLogger = logger },
	}, func(t *testing.T, f *harness.Fixture) {
		leader, _ := f.SplitCoordinators()
		f.Cluster.Fabric.Block("client", leader.Name)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "photo", nil))
		synctest.Wait()
		require.Regexp(t, `msg="change relayed" operation=DeleteObject bucket=\S+ key=photo role=\S+ remote_address=client`,
			log.String())
	})
}
