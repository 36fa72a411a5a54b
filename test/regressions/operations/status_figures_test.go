package operations

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func formatStatus(f *harness.Fixture) string {
	var text strings.Builder
	f.GetReport().WriteText(&text)
	return text.String()
}

func TestStatusDerivesNoSizeOfDeletionsFromTheirCount(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("small/", 100, 10)
		large := f.PutKeys("large/", 1, 4<<20)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, large[0], nil))
		time.Sleep(2 * time.Second)
		text := formatStatus(f)
		require.Contains(t, text, "Storage\t12 MiB in 300 replicas and 3 deleted ones;")
		require.Contains(t, text, "Deletions\t3 replicas are not freed yet;")
	})
}

func TestLagOfADeadFormerLeaderIsUnknown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 10, 10)
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		f.Cluster.Fabric.Isolate(leader.Name)
		time.Sleep(10 * time.Second)
		text := formatStatus(f)
		require.Contains(t, text, leader.Address+"\tdown\tunknown\n")
		require.Contains(t, text, "\tfollower\t0\n")
		encoded, err := json.Marshal(f.GetReport().Coordinators)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(encoded), `"lag_entries":null`))

		f.Cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		require.Contains(t, formatStatus(f), leader.Address+"\tfollower\t0\n")
	})
}

func TestUsageOfAVolumeWithoutAHeartbeatIsUnknown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 6},
		func(t *testing.T, f *harness.Fixture) {
			f.PutKeys("photo/", 10, 10)
			require.NotContains(t, formatStatus(f), "unknown usage")
			volume, coordinator := f.Cluster.Volumes[0], f.Cluster.Coordinators[0]
			require.NoError(t, volume.Stop())
			require.NoError(t, coordinator.Stop())
			coordinator.Start()
			time.Sleep(15 * time.Second)
			text := formatStatus(f)
			require.Regexp(t, fmt.Sprintf(`\t%s\t\S+\tdown\t\d+\tunknown\tunknown`, regexp.QuoteMeta(volume.Address)), text)
			require.Contains(t, text, " free, without 1 volume of unknown usage\n")
		})
}
