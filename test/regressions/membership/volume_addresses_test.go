package membership

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// assignNewAddresses kills nodes, and gives each another address for its next start.
func assignNewAddresses(nodes []*clustertest.Node) {
	for index, node := range nodes {
		node.Kill()
		node.Address = fmt.Sprint("127.0.0.1:", 9000+index)
	}
}

func TestColdStartFindsWitnessesAtNewAddresses(t *testing.T) {
	for _, coordinatorCount := range []int{3, 2} {
		t.Run(fmt.Sprint(coordinatorCount, " coordinators return"), func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(5 * time.Second)
				keys := f.PutKeys("photo/", 10, 1000)
				harness.KillNodes(f.Cluster.Coordinators)
				assignNewAddresses(f.Cluster.Volumes)
				harness.StartNodes(slices.Concat(f.Cluster.Volumes, f.Cluster.Coordinators[:coordinatorCount]))
				time.Sleep(20 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(append(keys, f.PutKeys("later/", 3, 1000)...)))
			})
		})
	}
}

func TestClientFollowsRestoreOfVolumesWithNewAddresses(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		keys, runningClient := f.PutKeys("photo/", 3, 1000), f.Store
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		assignNewAddresses(f.Cluster.Volumes)
		f.MoveVolumes(f.Cluster.Volumes...)
		f.Store = runningClient
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// runWithDuplicate runs test with a stopped, empty volume that advertises the address of original.
func runWithDuplicate(t *testing.T, test func(f *harness.Fixture, original, duplicate *clustertest.Node)) {
	var originalAddress string
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.AdvertiseAddress = originalAddress
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		original := f.Cluster.Volumes[0]
		originalAddress = original.Address
		duplicate := f.Cluster.AddVolume()
		time.Sleep(time.Second)
		duplicate.Kill()
		test(f, original, duplicate)
		time.Sleep(20 * time.Second)

		for _, report := range f.GetReport().Volumes {
			require.NotEqual(t, duplicate.Name, report.Name)
			require.Equal(t, health.StateWritable, report.State, report.Name)
		}
	})
}

func TestDuplicateAddressDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, (*harness.Fixture).IsolateBesideDuplicate)
}

func TestCloneWithTheSameAddressDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, func(f *harness.Fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		f.IsolateBesideDuplicate(original, clone)
	})
}

func TestVolumeDisplacesCloneThatHasRegisteredWithItsAddress(t *testing.T) {
	runWithDuplicate(t, func(_ *harness.Fixture, original, clone *clustertest.Node) {
		original.Kill()
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		time.Sleep(20 * time.Second)
		clone.Start()
		time.Sleep(5 * time.Second)
		original.Start()
	})
}

func TestVolumesRegisterAfterRestartWhileCutOffFromTheLeader(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("old/", 5, 100)
		leader, _ := f.SplitCoordinators()
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.Block(node.Name, leader.Name)
			f.Cluster.Fabric.Block(leader.Name, node.Name)
		}
		for _, node := range f.Cluster.Volumes {
			require.NoError(t, node.Stop()) // Kill would reset the blocked connections too.
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
		f.PutKeys("new/", 5, 100)
	})
}

func TestCloneDoesNotDisplaceVolumeThatFallsSilentBeforeTheRefusalIsListed(t *testing.T) {
	runWithDuplicate(t, func(f *harness.Fixture, original, clone *clustertest.Node) {
		time.Sleep(20 * time.Second)
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(1500 * time.Millisecond)
		f.Cluster.Fabric.Isolate(original.Name)
		time.Sleep(15 * time.Second)
		requireUnregistered(f, clone)
		f.Cluster.Fabric.Heal()
	})
}

func TestCloneThatStartsBesideASilentVolumeIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A clone can replace a silent volume", Failure: cloneRegistrationMessage})
	runWithDuplicate(t, func(f *harness.Fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		f.Cluster.Fabric.Isolate(original.Name)
		time.Sleep(20 * time.Second)
		clone.Start()
		time.Sleep(15 * time.Second)
		requireUnregistered(f, clone)
		f.Cluster.Fabric.Heal()
	})
}

const cloneRegistrationMessage = "the clone has registered"

func requireUnregistered(f *harness.Fixture, clone *clustertest.Node) {
	status, err := f.Admin.GetLeaderStatus(f.T.Context())
	require.NoError(f.T, err)
	for _, volume := range status.Volumes {
		require.NotEqual(f.T, clone.Name, volume.Volume.Name, cloneRegistrationMessage)
	}
}

func TestRefusalOfStoppedCloneDoesNotApplyToRestartedVolume(t *testing.T) {
	runWithDuplicate(t, func(f *harness.Fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(6 * time.Second)
		clone.Kill()
		leader, _ := f.SplitCoordinators()
		f.Cluster.Fabric.Block(original.Name, leader.Name)
		f.Cluster.Fabric.Block(leader.Name, original.Name)
		require.NoError(f.T, original.Stop())
		original.Start()
		time.Sleep(30 * time.Second)
		f.PutKeys("photo/", 1, 100)
		f.Cluster.Fabric.Heal()
	})
}

func TestRefusedCloneThatRestartsDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, func(f *harness.Fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(6 * time.Second)
		clone.Kill()
		f.Cluster.Fabric.Isolate(original.Name)
		clone.Start()
		time.Sleep(10 * time.Second)
		requireUnregistered(f, clone)
		f.Cluster.Fabric.Heal()
	})
}

func TestRefusedClonesDoNotRegisterDuringALongSilence(t *testing.T) {
	var originalAddress string
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		config.AdvertiseAddress = cmp.Or(originalAddress, config.AdvertiseAddress)
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		original := f.Cluster.Volumes[0]
		originalAddress = original.Address
		clones := []*clustertest.Node{f.Cluster.AddVolume(), f.Cluster.AddVolume()}
		time.Sleep(time.Second)
		for _, clone := range clones {
			clone.Kill()
			clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
			clone.Start()
		}
		time.Sleep(7 * time.Second)
		clones[0].Kill()
		f.Cluster.Fabric.Isolate(original.Name)
		clones[0].Start()
		time.Sleep(time.Minute)
		for _, clone := range clones {
			requireUnregistered(f, clone)
		}
		f.Cluster.Fabric.Heal()
	})
}

func TestVolumeDisplacesCloneThatHasRegisteredWithAnotherAddress(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys, original := f.PutKeys("before/", 3, 100), f.Cluster.Volumes[0]
		volumeID, clone := f.GetVolumeReport(original).ID, f.Cluster.AddVolume()
		clone.Kill()
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		keys = append(keys, f.PutKeys("original/", 3, 100)...)
		f.Cluster.Fabric.Isolate(original.Name)
		time.Sleep(5 * time.Second)
		clone.Start()
		time.Sleep(20 * time.Second)
		require.Equal(t, volumeID, f.GetVolumeReport(clone).ID)
		keys = append(keys, f.PutKeys("clone/", 3, 100)...)

		f.Cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		requireUnregistered(f, clone)
		restartCount := f.GetVolumeReport(original).RestartCount
		time.Sleep(2 * time.Minute)
		require.Equal(t, restartCount, f.GetVolumeReport(original).RestartCount, "the two processes displace each other")
		harness.KillNodes(f.Cluster.Volumes[1:])
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestVolumeThatNoCoordinatorCanDialRegistersAfterItsRestart(t *testing.T) {
	const failure = "the restarted volume is refused"
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		node, leader := f.Cluster.Volumes[0], f.Cluster.Coordinators[0]
		f.Cluster.Fabric.BlockDials(leader.Name, node.Name)
		f.Cluster.Fabric.Block(node.Name, leader.Name) // The leader misses the close of the previous process.
		require.NoError(t, node.Stop())
		node.Name += "-restarted" // Its links are not blocked.
		f.Cluster.Fabric.BlockDials(leader.Name, node.Name)
		node.Start()
		time.Sleep(time.Minute)
		for _, report := range f.GetReport().Volumes {
			require.True(t, report.IsLive, failure)
		}
	})
}
