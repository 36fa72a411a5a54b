package backup

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// A coordinator that has just provided a checkpoint refuses the next backup.
func TestCreateUsesLeaderOnlyIfAllFollowersRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{CoordinatorCount: 3, VolumeCount: 3})
		admin, ignoreProgress := cluster.NewOperator(), func(string) {}
		defer admin.Close()
		require.NoError(t, admin.WaitUntilHealthy(t.Context(), ignoreProgress))
		leader, err := cluster.FindLeader(t.Context())
		require.NoError(t, err)

		var sources []string
		for range cluster.Coordinators {
			summary, err := Create(t.Context(), admin, filepath.Join(t.TempDir(), "metadata.zbak"), ignoreProgress)
			require.NoError(t, err)
			sources = append(sources, summary.Source)
		}
		require.ElementsMatch(t, cluster.CoordinatorAddresses, sources)
		require.Equal(t, leader.Address, sources[len(sources)-1])
	})
}
