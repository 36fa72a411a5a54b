package metadata

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const truncationFailure = "keys are unreadable after the truncation"

func TestTablesTruncatedUnderAllRunningCoordinatorsLoseNothing(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Truncating metadata files under all coordinators loses metadata", Failure: truncationFailure,
	})
	testTruncationUnderAllCoordinators(t, func(t *testing.T, node *clustertest.Node) {
		truncateFiles(t, node, node.DataDirectory, ".sst")
	})
}

func TestManifestsTruncatedUnderAllRunningCoordinatorsLoseNothing(t *testing.T) {
	testTruncationUnderAllCoordinators(t, func(t *testing.T, node *clustertest.Node) {
		directory := filepath.Join(node.DataDirectory, coordinator.MetadataDirectoryName, "pebble-1")
		description, err := pebble.Peek(directory, node.FS)
		require.NoError(t, err)
		truncateFiles(t, node, directory, filepath.Base(description.ManifestFilename))
	})
}

func testTruncationUnderAllCoordinators(t *testing.T, truncate func(*testing.T, *clustertest.Node)) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.LogRetentionBytes = 4 << 10
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		restartCoordinators := func() {
			for _, node := range f.Cluster.Coordinators {
				_ = node.Stop() // A node that has found the damage returns it.
			}
			for _, node := range f.Cluster.Coordinators {
				node.Start()
			}
			time.Sleep(10 * time.Second)
		}
		keys := f.PutKeys("photo/", 200, 1000)
		time.Sleep(20 * time.Second) // The stores flush, and the logs are compacted.
		restartCoordinators()
		require.Zero(t, f.CountUnreadableKeys(keys))
		for _, node := range f.Cluster.Coordinators {
			truncate(t, node)
		}
		restartCoordinators()
		require.Zero(t, f.CountUnreadableKeys(keys), truncationFailure)
	})
}
