package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestTablesTruncatedUnderAllRunningCoordinatorsLoseNothing(t *testing.T) {
	const failure = "keys are unreadable after the truncation"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Truncating metadata files under all coordinators loses metadata", Failure: failure,
	})
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.LogRetentionBytes = 4 << 10
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		restartCoordinators := func() {
			for _, node := range f.cluster.Coordinators {
				_ = node.Stop() // A node that has found the damage returns it.
			}
			for _, node := range f.cluster.Coordinators {
				node.Start()
			}
			time.Sleep(10 * time.Second)
		}
		keys := f.putKeys("photo/", 200, 1000)
		time.Sleep(20 * time.Second) // The stores flush, and the logs are compacted.
		restartCoordinators()
		require.Zero(t, f.countUnreadableKeys(keys))
		for _, node := range f.cluster.Coordinators {
			truncateFiles(t, node, node.DataDirectory, ".sst")
		}
		restartCoordinators()
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}
