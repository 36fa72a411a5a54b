package regressions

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
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				time.Sleep(5 * time.Second)
				keys := f.putKeys("photo/", 10, 1000)
				killNodes(f.cluster.Coordinators)
				assignNewAddresses(f.cluster.Volumes)
				startNodes(slices.Concat(f.cluster.Volumes, f.cluster.Coordinators[:coordinatorCount]))
				time.Sleep(20 * time.Second)
				require.Zero(t, f.countUnreadableKeys(append(keys, f.putKeys("later/", 3, 1000)...)))
			})
		})
	}
}

func TestClientFollowsRestoreOfVolumesWithNewAddresses(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		keys, runningClient := f.putKeys("photo/", 3, 1000), f.store
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		assignNewAddresses(f.cluster.Volumes)
		f.moveVolumes(f.cluster.Volumes...)
		f.store = runningClient
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

// runWithDuplicate runs test with a stopped, empty volume that advertises the address of original.
func runWithDuplicate(t *testing.T, test func(f *fixture, original, duplicate *clustertest.Node)) {
	var originalAddress string
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.AdvertiseAddress = originalAddress
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		original := f.cluster.Volumes[0]
		originalAddress = original.Address
		duplicate := f.cluster.AddVolume()
		time.Sleep(time.Second)
		duplicate.Kill()
		test(f, original, duplicate)
		time.Sleep(20 * time.Second)

		for _, report := range f.getReport().Volumes {
			require.NotEqual(t, duplicate.Name, report.Name)
			require.Equal(t, health.StateWritable, report.State, report.Name)
		}
	})
}

func (f *fixture) isolateBesideDuplicate(original, duplicate *clustertest.Node) {
	duplicate.Start()
	time.Sleep(5 * time.Second)
	f.cluster.Fabric.Isolate(original.Name)
	time.Sleep(10 * time.Second)
	f.cluster.Fabric.Heal()
}

func TestDuplicateAddressDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, (*fixture).isolateBesideDuplicate)
}

func TestCloneWithTheSameAddressDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, func(f *fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		f.isolateBesideDuplicate(original, clone)
	})
}

func TestVolumeDisplacesCloneThatHasRegisteredWithItsAddress(t *testing.T) {
	runWithDuplicate(t, func(_ *fixture, original, clone *clustertest.Node) {
		original.Kill()
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		time.Sleep(20 * time.Second)
		clone.Start()
		time.Sleep(5 * time.Second)
		original.Start()
	})
}

func TestVolumesRegisterAfterRestartWhileCutOffFromTheLeader(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("old/", 5, 100)
		leader, _ := f.splitCoordinators()
		for _, node := range f.cluster.Volumes {
			f.cluster.Fabric.Block(node.Name, leader.Name)
			f.cluster.Fabric.Block(leader.Name, node.Name)
		}
		for _, node := range f.cluster.Volumes {
			require.NoError(t, node.Stop()) // Kill would reset the blocked connections too.
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
		f.putKeys("new/", 5, 100)
	})
}

func TestCloneDoesNotDisplaceVolumeThatFallsSilentBeforeTheRefusalIsListed(t *testing.T) {
	runWithDuplicate(t, func(f *fixture, original, clone *clustertest.Node) {
		time.Sleep(20 * time.Second)
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(1500 * time.Millisecond)
		f.cluster.Fabric.Isolate(original.Name)
		time.Sleep(15 * time.Second)
		f.requireUnregistered(clone)
		f.cluster.Fabric.Heal()
	})
}

func TestCloneThatStartsBesideASilentVolumeIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A clone can replace a silent volume", Failure: cloneRegistrationMessage})
	runWithDuplicate(t, func(f *fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		f.cluster.Fabric.Isolate(original.Name)
		time.Sleep(20 * time.Second)
		clone.Start()
		time.Sleep(15 * time.Second)
		f.requireUnregistered(clone)
		f.cluster.Fabric.Heal()
	})
}

const cloneRegistrationMessage = "the clone has registered"

func (f *fixture) requireUnregistered(clone *clustertest.Node) {
	status, err := f.admin.GetLeaderStatus(f.t.Context())
	require.NoError(f.t, err)
	for _, volume := range status.Volumes {
		require.NotEqual(f.t, clone.Name, volume.Volume.Name, cloneRegistrationMessage)
	}
}

func TestRefusalOfStoppedCloneDoesNotApplyToRestartedVolume(t *testing.T) {
	runWithDuplicate(t, func(f *fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(6 * time.Second)
		clone.Kill()
		leader, _ := f.splitCoordinators()
		f.cluster.Fabric.Block(original.Name, leader.Name)
		f.cluster.Fabric.Block(leader.Name, original.Name)
		require.NoError(f.t, original.Stop())
		original.Start()
		time.Sleep(30 * time.Second)
		f.putKeys("photo/", 1, 100)
		f.cluster.Fabric.Heal()
	})
}

func TestRefusedCloneThatRestartsDoesNotDisplaceSilentVolume(t *testing.T) {
	runWithDuplicate(t, func(f *fixture, original, clone *clustertest.Node) {
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		clone.Start()
		time.Sleep(6 * time.Second)
		clone.Kill()
		f.cluster.Fabric.Isolate(original.Name)
		clone.Start()
		time.Sleep(10 * time.Second)
		f.requireUnregistered(clone)
		f.cluster.Fabric.Heal()
	})
}

func TestRefusedClonesDoNotRegisterDuringALongSilence(t *testing.T) {
	var originalAddress string
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		config.AdvertiseAddress = cmp.Or(originalAddress, config.AdvertiseAddress)
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		original := f.cluster.Volumes[0]
		originalAddress = original.Address
		clones := []*clustertest.Node{f.cluster.AddVolume(), f.cluster.AddVolume()}
		time.Sleep(time.Second)
		for _, clone := range clones {
			clone.Kill()
			clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
			clone.Start()
		}
		time.Sleep(7 * time.Second)
		clones[0].Kill()
		f.cluster.Fabric.Isolate(original.Name)
		clones[0].Start()
		time.Sleep(time.Minute)
		for _, clone := range clones {
			f.requireUnregistered(clone)
		}
		f.cluster.Fabric.Heal()
	})
}

func TestVolumeDisplacesCloneThatHasRegisteredWithAnotherAddress(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		keys, original := f.putKeys("before/", 3, 100), f.cluster.Volumes[0]
		volumeID, clone := f.getVolumeReport(original).ID, f.cluster.AddVolume()
		clone.Kill()
		clone.FS, clone.DataDirectory = original.FS.(*disktest.FS).Crash(nil), original.DataDirectory
		keys = append(keys, f.putKeys("original/", 3, 100)...)
		f.cluster.Fabric.Isolate(original.Name)
		time.Sleep(5 * time.Second)
		clone.Start()
		time.Sleep(20 * time.Second)
		require.Equal(t, volumeID, f.getVolumeReport(clone).ID)
		keys = append(keys, f.putKeys("clone/", 3, 100)...)

		f.cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		f.requireUnregistered(clone)
		restartCount := f.getVolumeReport(original).RestartCount
		time.Sleep(2 * time.Minute)
		require.Equal(t, restartCount, f.getVolumeReport(original).RestartCount, "the two processes displace each other")
		killNodes(f.cluster.Volumes[1:])
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestVolumeThatNoCoordinatorCanDialRegistersAfterItsRestart(t *testing.T) {
	const failure = "the restarted volume is refused"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A volume that restarts while no coordinator can dial it can stay refused", Failure: failure})
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		node, leader := f.cluster.Volumes[0], f.cluster.Coordinators[0]
		f.cluster.Fabric.BlockDials(leader.Name, node.Name)
		f.cluster.Fabric.Block(node.Name, leader.Name) // The leader misses the close of the previous process.
		require.NoError(t, node.Stop())
		node.Name += "-restarted" // Its links are not blocked.
		f.cluster.Fabric.BlockDials(leader.Name, node.Name)
		node.Start()
		time.Sleep(time.Minute)
		for _, report := range f.getReport().Volumes {
			require.True(t, report.IsLive, failure)
		}
	})
}
