package volumes

import (
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// countStateChanges samples the logged volume states, each change of which restarts every repair scan.
func countStateChanges(f *harness.Fixture, duration time.Duration) (changeCount int, maxEpoch uint64) {
	previous := map[protocol.VolumeID]protocol.VolumeState{}
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		status, err := f.Admin.GetLeaderStatus(f.T.Context())
		require.NoError(f.T, err)
		hasChanged := false
		for _, volumeStatus := range status.Volumes {
			logged := volumeStatus.Volume
			hasChanged = hasChanged || previous[logged.VolumeId] != logged.State
			previous[logged.VolumeId], maxEpoch = logged.State, max(maxEpoch, logged.Epoch)
		}
		if hasChanged {
			changeCount++
		}
	}
	return changeCount, maxEpoch
}

// Whether a poll every 250 ms sees the changes depends on the phase of the two volumes' heartbeats.
func TestDuplicateAdvertiseAddressIsRefused(t *testing.T) {
	for startDelay := time.Duration(0); startDelay < protocol.HeartbeatInterval; startDelay += 50 * time.Millisecond {
		t.Run(startDelay.String(), func(t *testing.T) { runDuplicateAddress(t, startDelay) })
	}
}

func runDuplicateAddress(t *testing.T, startDelay time.Duration) {
	var duplicateAddress string
	config := clustertest.Config{ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-6" && duplicateAddress != "" {
			config.AdvertiseAddress = duplicateAddress
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[5]
		require.NoError(t, node.Stop())
		duplicateAddress, node.FS = f.Cluster.Volumes[0].Address, disktest.New()
		time.Sleep(startDelay)
		node.Start()
		changeCount, maxEpoch := countStateChanges(f, time.Minute)
		require.Less(t, maxEpoch, uint64(10), "highest epoch after one minute; %d polls saw a changed state",
			changeCount)
		requireProblem(f, `"volume-6" advertises "`+duplicateAddress+`", the address of volume`)
		require.Equal(t, health.StateWritable, f.GetVolumeReport(f.Cluster.Volumes[0]).State)
	})
}

func requireProblem(f *harness.Fixture, expected string) {
	f.T.Helper()
	require.Contains(f.T, strings.Join(f.GetReport().Problems, "\n"), expected)
}

func TestClonedDirectoryIsRefusedWhileTheOriginalRuns(t *testing.T) {
	var isCloned atomic.Bool
	config := clustertest.Config{ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-6" && isCloned.Load() {
			config.DataDirectory = "/volume-1"
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("before/", 20, 1000)
		original, clone := f.Cluster.Volumes[0], f.Cluster.Volumes[5]
		require.NoError(t, clone.Stop())
		isCloned.Store(true)
		clone.FS = original.FS.(*disktest.FS).Clone()
		clone.Start()
		for range 200 {
			time.Sleep(110 * time.Millisecond)
			report := f.GetVolumeReport(original)
			require.Equal(t, health.StateWritable, report.State)
			require.Equal(t, original.Address, report.Address)
		}
		requireProblem(f, "has a copy of the data directory of volume")

		// The clone is an old disk of the same volume, so it may take over.
		keys = append(keys, f.PutKeys("after/", 20, 1000)...)
		volumeID := f.GetVolumeReport(original).ID
		original.Kill()
		time.Sleep(time.Minute)
		require.Empty(t, f.GetReport().RefusedRegistrations)
		report := f.GetReport().Volumes[volumeID-1]
		require.Equal(t, health.StateWritable, report.State)
		require.Equal(t, clone.Address, report.Address)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// setMounted writes the mount table of a machine on which directory is the mount point of a disk.
func setMounted(t *testing.T, fs disk.FS, directory string, isMounted bool) {
	table := "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
	if isMounted {
		table += "2 1 8:17 / " + directory + " rw - xfs /dev/sdb1 rw\n"
	}
	require.NoError(t, fs.MkdirAll("/proc/self", 0o700))
	file, err := fs.Create("/proc/self/mountinfo", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(table))
	require.NoError(t, err)
}

func TestMissingMountIsRefusedAndReplacedDiskRejoins(t *testing.T) {
	for _, initialVersion := range []protocol.ClusterVersion{protocol.ClusterVersion0, protocol.ClusterVersion2} {
		t.Run(fmt.Sprint("formed at version ", initialVersion), func(t *testing.T) {
			var isMounted atomic.Bool
			isMounted.Store(true)
			config := clustertest.Config{InitialVersion: &initialVersion, ConfigureVolume: func(config *volume.Config) {
				setMounted(t, config.FS, config.DataDirectory, isMounted.Load())
			}}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				keys, node := f.PutKeys("photo/", 20, 1000), f.Cluster.Volumes[0]
				if initialVersion == protocol.ClusterVersion0 {
					require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
					time.Sleep(time.Minute)
				}
				node.Kill()
				isMounted.Store(false)
				node.FS = disktest.New()
				node.Start()
				time.Sleep(5 * time.Second)
				requireProblem(f, "is not mounted")
				require.ErrorContains(t, node.Stop(), "is not mounted")
				require.Len(t, f.GetReport().Volumes, len(f.Cluster.Volumes))

				isMounted.Store(true)
				node.FS = disktest.New()
				node.Start()
				time.Sleep(time.Minute)
				report := f.GetReport()
				require.Empty(t, report.RefusedRegistrations)
				require.Equal(t, len(f.Cluster.Volumes), report.CountVolumes()[health.StateWritable])
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}

// All replicas of the first keys exist only in unlinked files.
func TestVolumesWithUnlinkedFilesAreRepairedAndLoseNothing(t *testing.T) {
	for _, name := range []string{"chunks/0000000001.segment", "chunks", "."} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				unlinked, spare := f.Cluster.Volumes[:3], f.Cluster.Volumes[3:]
				for _, node := range spare {
					require.NoError(t, node.Stop())
				}
				keys := f.PutKeys("before/", 20, 1000)
				for _, node := range unlinked {
					require.NoError(t, node.FS.RemoveAll(path.Join(node.DataDirectory, name)))
				}
				_, err := f.Store.Put(t.Context(), harness.Bucket, "refused", strings.NewReader("content"), nil)
				require.Error(t, err)
				time.Sleep(time.Minute)
				requireProblem(f, "volumes with unlinked files")
				require.Zero(t, f.CountUnreadableKeys(keys))

				for _, node := range spare {
					node.Start()
				}
				time.Sleep(time.Minute)
				keys = append(keys, f.PutKeys("after/", 20, 1000)...)
				for _, node := range unlinked {
					require.Zero(t, f.GetVolumeReport(node).ReplicaCount)
					require.NoError(t, node.Stop())
					node.Start()
				}
				time.Sleep(time.Minute)
				require.Zero(t, f.CountUnreadableKeys(keys))
				require.Equal(t, len(f.Cluster.Volumes), f.GetReport().CountVolumes()[health.StateWritable])
			})
		})
	}
}

func TestHungDiskOfIdleVolumeIsReportedUntilItRecovers(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[5]
		resume := node.FS.(*disktest.FS).Stall()
		defer resume()
		time.Sleep(protocol.HungDiskTimeout - time.Second)
		require.Equal(t, health.StateReadOnly, f.GetVolumeReport(node).State)
		time.Sleep(10 * time.Second)
		requireProblem(f, "volumes whose disk completes no operation: "+node.Name)
		require.Equal(t, health.StateDown, f.GetVolumeReport(node).State)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, health.StateLost, f.GetVolumeReport(node).State)

		resume()
		time.Sleep(10 * time.Second)
		require.Equal(t, health.StateWritable, f.GetVolumeReport(node).State)
	})
}
