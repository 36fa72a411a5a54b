package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The test sends the clone's heartbeat, so that it arrives while the leader has none of the original.
func TestCloneOfBrieflySilentWitnessRecordsNothing(t *testing.T) {
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.Coordinators = []string{"127.0.0.1:1"}
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		original, clone := f.Cluster.Volumes[0], f.Cluster.AddVolume()
		clone.Kill()
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(5 * time.Second)
		dumpRegister := func() string {
			var output strings.Builder
			require.NoError(t, witness.Dump(clone.FS, clone.DataDirectory, &output))
			return output.String()
		}
		expected := dumpRegister()
		require.NotContains(t, expected, `"register_id":"0"`)

		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		id := f.GetVolumeReport(original).ID
		original.Kill()
		time.Sleep(100 * time.Millisecond)
		_, err = protocol.MethodHeartbeat.Call(t.Context(), f.Admin.RPC.GetPeer(status.LeaderAddress), &protocol.Heartbeat{
			ClusterId: status.ClusterId, VolumeId: id, ProcessId: 1, Address: clone.Address,
			SupportedVersion: protocol.SupportedClusterVersion,
		})
		require.NoError(t, err)
		require.NoError(t, f.Store.CreateBucket(t.Context(), "another"))
		time.Sleep(protocol.HeartbeatTimeout - protocol.HeartbeatInterval)
		require.Equal(t, expected, dumpRegister())
	})
}
