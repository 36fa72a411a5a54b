package metadata

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// truncateFiles empties the files with suffix below directory in place, as logrotate's copytruncate does.
func truncateFiles(t *testing.T, node *clustertest.Node, directory, suffix string) {
	names, err := node.FS.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if info, err := node.FS.Stat(path); err == nil && info.IsDir() {
			truncateFiles(t, node, path, suffix)
		} else if strings.HasSuffix(name, suffix) {
			file, err := node.FS.OpenSparseFile(path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.Truncate(0), file.Sync(), file.Close()))
		}
	}
}

func TestLogsTruncatedUnderAllRunningCoordinatorsLoseNothing(t *testing.T) {
	for _, ending := range []string{"power loss after a put", "power loss when idle", "immediate stop"} {
		t.Run(ending, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("before/", 8, 1000)
				time.Sleep(time.Minute)
				for _, node := range f.Cluster.Coordinators {
					truncateFiles(t, node, node.DataDirectory, ".log")
				}
				switch ending {
				case "power loss after a put":
					keys = append(keys, f.PutKeys("afterwards/", 1, 1000)...)
					f.CutCoordinatorPower()
				case "power loss when idle":
					time.Sleep(time.Second)
					require.Contains(t, strings.Join(f.GetReport().Warnings, "\n"), "truncated or deleted files")
					f.CutCoordinatorPower()
				default:
					for _, node := range f.Cluster.Coordinators {
						require.NoError(t, node.Stop())
					}
				}
				for _, node := range f.Cluster.Coordinators {
					node.Start()
				}
				time.Sleep(10 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}

// Its store listed no other voter until its first flush, so it found nobody to copy from.
func TestFirstCoordinatorOfAGrownClusterRebuilds(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.Peers = config.Peers[:1]
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		first := f.Cluster.Coordinators[0]
		for _, node := range f.Cluster.Coordinators[1:] {
			require.NoError(t, f.Admin.AddCoordinator(t.Context(), node.Address, func(string) {}))
		}
		keys := f.PutKeys("photo/", 8, 1000)
		f.WaitUntilHealthy()
		image := first.FS.(*disktest.FS).Crash(nil)
		first.Kill()
		first.FS = image
		truncateFiles(t, first, first.DataDirectory, ".log")
		first.Start()
		time.Sleep(time.Minute)

		require.NoError(t, f.Admin.TransferLeadership(t.Context(), first.Address))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}
