package recovery

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestFencedCoordinatorsProvideNoBackup(t *testing.T) {
	const failure = "the fenced cluster provided a backup"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Fenced coordinators still provide a backup", Failure: failure})
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Unblock(node.Name, "operator")
			f.Cluster.Fabric.Unblock("operator", node.Name)
		}
		_, err := backup.Create(t.Context(), f.Admin, filepath.Join(t.TempDir(), "metadata.zbak"), harness.IgnoreProgress)
		require.Error(t, err, failure)
	})
}
