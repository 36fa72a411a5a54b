package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const disksPerMachine = 4

// configureMachines returns a cluster of 3 machines, which later volumes extend. The machines take turns in rackCount
// racks.
func configureMachines(rackCount int) clustertest.Config {
	return clustertest.Config{VolumeCount: 3 * disksPerMachine, ConfigureVolume: func(config *volume.Config) {
		var number int
		_, _ = fmt.Sscanf(config.Name, "volume-%d", &number)
		machineIndex := (number - 1) / disksPerMachine
		config.FailureDomain = fmt.Sprint("rack-", machineIndex%rackCount)
		config.ListenAddress = strings.Replace(config.ListenAddress, "127.0.0.1", fmt.Sprint("127.0.1.", machineIndex), 1)
	}}
}

func listMachineVolumes(f *harness.Fixture, machineIndex int) []*clustertest.Node {
	return f.Cluster.Volumes[machineIndex*disksPerMachine:][:disksPerMachine]
}

func TestLossOfLeaderAndTwoMachinesNeedsNoOperator(t *testing.T) {
	harness.RunWithCluster(t, configureMachines(3), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		keys := f.PutKeys("photo/", 20, 1000)
		for range 3 * disksPerMachine {
			f.Cluster.AddVolume()
		}
		time.Sleep(10 * time.Second)
		witnessCounts := map[string]int{}
		for _, report := range f.GetReport().Volumes {
			if report.IsWitness {
				witnessCounts[report.GetMachine()]++
			}
		}
		require.Len(t, witnessCounts, 6, "witnesses by machine: %v", witnessCounts)

		leader, _ := f.SplitCoordinators()
		leader.Kill()
		harness.KillNodes(f.Cluster.Volumes[:2*disksPerMachine])
		time.Sleep(10 * time.Second)
		f.PutKeys("after/", 5, 1000)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// The next machine of a rolling maintenance may have a coordinator, and half of the witnesses.
func TestMaintenanceOfMachineWaitsUntilReturnedMachineHasWitness(t *testing.T) {
	harness.RunWithCluster(t, configureMachines(1), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		returned := listMachineVolumes(f, 0)
		request := &protocol.SetMaintenance{VolumeIds: f.ListVolumeIDs(listMachineVolumes(f, 1))}
		countWitnesses := func() (count int) {
			for _, node := range returned {
				if f.GetVolumeReport(node).IsWitness {
					count++
				}
			}
			return count
		}
		acceptsPuts := func() bool {
			preview, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodPreviewMaintenance, request)
			require.NoError(t, err)
			return preview.AcceptsPuts
		}
		// Each outage doubles the time for which the machine's volumes are no candidates.
		for _, downDuration := range []time.Duration{0, 0, 0, protocol.WitnessDownTimeout} {
			harness.KillNodes(returned)
			time.Sleep(downDuration + 5*time.Second)
			harness.StartNodes(returned)
			time.Sleep(3 * time.Second)
		}
		require.Zero(t, countWitnesses())
		require.False(t, acceptsPuts())

		time.Sleep(time.Minute)
		require.Equal(t, 2, countWitnesses())
		require.True(t, acceptsPuts())
	})
}

func TestReplacedDiskBecomesWitnessWhileAnotherOfThreeVolumesIsDown(t *testing.T) {
	for _, downDuration := range []time.Duration{protocol.WitnessDownTimeout, protocol.DefaultVolumeLostTimeout} {
		t.Run(downDuration.String(), func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("photo/", 5, 1000)
				f.Cluster.Volumes[1].Kill()
				time.Sleep(downDuration + 5*time.Second)
				replaced := f.Cluster.Volumes[2]
				replaced.Kill()
				replaced.FS = disktest.New()
				replaced.Start()
				time.Sleep(15 * time.Second)

				leader, _ := f.SplitCoordinators()
				leader.Kill()
				time.Sleep(10 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}
