package capacity

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const fullDiskGrace = 2 * time.Minute

// exhaustions make another process take all that is left of a resource, in the directory "other".
var exhaustions = map[string]func(*testing.T, *disktest.FS){
	"bytes": func(t *testing.T, fs *disktest.FS) {
		fs.SetCapacity(fs.GetAllocatedBytes() + 16<<20)
		time.Sleep(2 * time.Second)
		file, err := fs.OpenSparseFile("other/file")
		require.NoError(t, err)
		require.True(t, disk.IsFull(file.Allocate(0, 1<<30)))
	},
	"inodes": func(t *testing.T, fs *disktest.FS) {
		fs.SetInodeLimit(500)
		time.Sleep(2 * time.Second)
		var err error
		for index := 0; err == nil; index++ {
			_, err = fs.OpenSparseFile(fmt.Sprint("other/", index))
		}
		require.True(t, disk.IsFull(err))
	},
}

func exhaustDisks(t *testing.T, resource string, nodes ...*clustertest.Node) {
	for _, node := range nodes {
		require.NoError(t, node.FS.MkdirAll("other", 0o700))
		exhaustions[resource](t, node.FS.(*disktest.FS))
	}
	time.Sleep(5 * time.Second)
}

func (l *photoLibrary) requireImmediateFullError() {
	startTime := time.Now()
	err := l.putPhoto()
	require.ErrorIs(l.T, err, client.ErrFull)
	require.ErrorContains(l.T, err, "full")
	require.Less(l.T, time.Since(startTime), time.Second)
	require.Contains(l.T, fmt.Sprint(l.GetReport().Problems), "puts are refused: cluster is full")
}

func TestFullDisksRefusePutsAndServeGetsDeletesAndRestarts(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = fullDiskGrace },
	}
	for resource := range exhaustions {
		for _, role := range []string{"coordinators", "volumes"} {
			t.Run(role+" without "+resource, func(t *testing.T) {
				harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
					library, nodes := &photoLibrary{Fixture: f}, f.Cluster.Volumes
					if role == "coordinators" {
						nodes = f.Cluster.Coordinators
					}
					for range 100 {
						require.NoError(t, library.putPhoto())
					}
					time.Sleep(15 * time.Second)
					exhaustDisks(t, resource, nodes...)
					library.requireImmediateFullError()
					if resource == "inodes" {
						require.Contains(t, fmt.Sprint(f.GetReport().Warnings), "inodes")
					}

					for _, node := range nodes {
						require.NoError(t, node.Stop())
					}
					for _, node := range nodes {
						node.Start()
					}
					time.Sleep(15 * time.Second)
					library.requireImmediateFullError()
					for range 50 {
						library.deleteRandomPhoto()
					}
					library.requirePhotos()

					time.Sleep(fullDiskGrace / 2)
					before := f.GetReport()
					require.EqualValues(t, 150, before.Space.PendingDeletionCount)
					require.InDelta(t, fullDiskGrace.Seconds()/2, before.Space.PendingDeletionSeconds, 2)
					require.Greater(t, before.Usage.StoredBytes, uint64(300*harness.ScaledPhotoBytes))
					time.Sleep(fullDiskGrace/2 + time.Minute)
					after := f.GetReport()
					require.Zero(t, after.Space.PendingDeletionCount)
					require.InEpsilon(t, before.Usage.StoredBytes/2, after.Usage.StoredBytes, 0.05)

					if role == "coordinators" || resource == "inodes" {
						for _, node := range nodes {
							require.NoError(t, node.FS.RemoveAll("other"))
						}
						time.Sleep(5 * time.Second)
					}
					require.NoError(t, library.putPhoto())
					library.requirePhotos()
					require.NoError(t, f.Cluster.Close())
				})
			})
		}
	}
}

func TestLogOfFullCoordinatorsDoesNotGrow(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 2 << 20 },
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		countLogFiles := func(node *clustertest.Node) int {
			names, err := node.FS.List(filepath.Join(node.DataDirectory, coordinator.ConsensusDirectoryName, "log"))
			require.NoError(t, err)
			return len(names)
		}
		f.DeleteLongKeys(600) // These fill 9 segments.
		for _, node := range f.Cluster.Coordinators {
			require.LessOrEqual(t, countLogFiles(node), 2)
		}
	})
}

func TestFullFollowerCatchesUpFromLogAfterShortOutage(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 2 << 20 },
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		var hasCopiedCheckpoint atomic.Bool
		for _, node := range f.Cluster.Coordinators {
			node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
				if strings.Contains(operation.Path, "checkpoint-in/") {
					hasCopiedCheckpoint.Store(true)
				}
				return nil
			})
		}
		for range 10 { // Each outage misses a quarter of a segment.
			_, followers := f.SplitCoordinators()
			require.NoError(t, followers[0].Stop())
			f.DeleteLongKeys(15)
			followers[0].Start()
			time.Sleep(5 * time.Second)
		}
		require.False(t, hasCopiedCheckpoint.Load())
	})
}

// runWithOutdatedFollower calls test with a stopped follower that needs a checkpoint of several MB.
func runWithOutdatedFollower(t *testing.T, isFull bool, test func(*testing.T, *harness.Fixture, *clustertest.Node)) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 512 << 10 },
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		for index := range 1500 {
			headers := map[string]string{"padding": fmt.Sprintf("%x", harness.GenerateContent(index, 3000))}
			_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), nil, &client.PutOptions{Headers: headers})
			require.NoError(t, err)
		}
		time.Sleep(15 * time.Second)
		_, followers := f.SplitCoordinators()
		if isFull {
			exhaustDisks(t, "bytes", followers[0])
		}
		followers[0].Kill()
		f.DeleteLongKeys(1000)
		test(t, f, followers[0])
	})
}

func getJoinError(f *harness.Fixture, node *clustertest.Node) string {
	diagnosis, err := consensuspb.MethodDiagnose.Call(
		f.T.Context(), f.Admin.RPC.GetPeer(node.Address).WithAlias(), &consensuspb.Empty{})
	require.NoError(f.T, err, "coordinator %s has exited", node.Name)
	return diagnosis.JoinError
}

func TestFullFollowerCatchesUpAfterLongOutage(t *testing.T) {
	const failure = "the full follower has not caught up"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A full coordinator cannot catch up from a checkpoint", Failure: failure})
	runWithOutdatedFollower(t, true, func(t *testing.T, f *harness.Fixture, follower *clustertest.Node) {
		follower.Start()
		time.Sleep(20 * time.Second)
		require.True(t, f.GetRaftReport(follower).IsFollowing, failure)
	})
}

func TestFullFollowerWaitsForSpaceAndThenCopiesACheckpoint(t *testing.T) {
	runWithOutdatedFollower(t, true, func(t *testing.T, f *harness.Fixture, follower *clustertest.Node) {
		follower.Start()
		time.Sleep(70 * time.Second)
		require.Contains(t, getJoinError(f, follower), "lacks space for a checkpoint")
		for _, node := range f.Cluster.Coordinators {
			// An offered checkpoint would keep its source from compacting the log.
			for _, name := range []string{"checkpoint-in", "checkpoint-out"} {
				_, err := node.FS.Stat(filepath.Join(node.DataDirectory, coordinator.ConsensusDirectoryName, name))
				require.ErrorIs(t, err, os.ErrNotExist)
			}
		}
		require.NoError(t, follower.FS.RemoveAll("other"))
		time.Sleep(5 * time.Second)
		require.True(t, f.GetRaftReport(follower).IsFollowing)
		require.NoError(t, follower.Stop())
	})
}

func TestFollowerRetriesACheckpointAfterItsDiskFilledDuringTheCopy(t *testing.T) {
	runWithOutdatedFollower(t, false, func(t *testing.T, f *harness.Fixture, follower *clustertest.Node) {
		var isFull atomic.Bool
		isFull.Store(true)
		follower.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			if isFull.Load() && operation.Kind == disktest.Write && strings.Contains(operation.Path, "checkpoint-in/") {
				return syscall.ENOSPC
			}
			return nil
		})
		follower.Start()
		time.Sleep(20 * time.Second)
		require.Contains(t, getJoinError(f, follower), syscall.ENOSPC.Error())
		isFull.Store(false)
		time.Sleep(2 * time.Minute)
		require.True(t, f.GetRaftReport(follower).IsFollowing)
		require.NoError(t, follower.Stop())
	})
}

func TestLeaderWithoutVolumesPrefersVoterThatIsNotFull(t *testing.T) {
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
				leader, followers := f.SplitCoordinators()
				exhaustDisks(t, "bytes", followers[index])
				for _, node := range f.Cluster.Volumes {
					f.Cluster.Fabric.Block(node.Name, leader.Name)
				}
				time.Sleep(20 * time.Second)
				for range 20 {
					successor, _ := f.SplitCoordinators()
					require.Equal(t, followers[1-index].Name, successor.Name)
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

func TestFullCoordinatorsWithSmallDisksSurviveManyDeletes(t *testing.T) {
	const failure = "the deletes have used up the reserve"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "Many deletes can stop full coordinators with small disks", Failure: failure})
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		for index := range 5000 {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, fmt.Sprintf("%01000d", index), nil), failure)
		}
	})
}

func TestFullCoordinatorsRefuseTagsAndRemoveThem(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		require.ErrorIs(t, f.Store.SetTags(t.Context(), harness.Bucket, key, map[string]string{"album": "a"}), client.ErrFull)
		require.NoError(t, f.Store.SetTags(t.Context(), harness.Bucket, key, nil))
	})
}

func TestLeaderWithFullDiskHandsOverAndPutsContinue(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		exhaustDisks(t, "bytes", leader)
		f.PutKeys("photo/", 10, 1000)
		report := f.GetReport()
		require.NotEqual(t, leader.Address, report.Leader)
		require.Equal(t, []string{"coordinators whose disk is full: " + leader.Address}, report.Problems)
	})
}

func TestCoordinatorIsReportedLongBeforeItIsFull(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Coordinators[0]
		file, err := node.FS.OpenSparseFile("other")
		require.NoError(t, err)
		require.NoError(t, file.Allocate(0, 80<<20))
		node.FS.(*disktest.FS).SetCapacity(100 << 20)
		time.Sleep(2 * time.Second)
		report := f.GetReport()
		require.Contains(t, report.Warnings, "coordinators whose disk is over 80% used: "+node.Address)
		require.True(t, report.IsHealthy)
	})
}

func TestFullCoordinatorsRefuseDeleteMarkersAndRemoveVersions(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		marker, err := f.Store.DeleteObject(t.Context(), harness.Bucket, "photo", nil)
		require.NoError(t, err)
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		require.ErrorIs(t, f.Store.Delete(t.Context(), harness.Bucket, "photo", nil), client.ErrFull)
		options := &client.DeleteOptions{VersionID: marker.VersionID}
		removed, err := f.Store.DeleteObject(t.Context(), harness.Bucket, "photo", options)
		require.NoError(t, err)
		require.Equal(t, marker, removed)
	})
}

func TestFullVolumesAcceptDeleteMarkers(t *testing.T) {
	requireDeleteMarkerWithFullDisks(t, func(f *harness.Fixture) []*clustertest.Node { return f.Cluster.Volumes })
}

func TestFullCoordinatorsAcceptTheDeleteMarkerOfAnObject(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Full coordinator disks refuse deletes that add a marker", Failure: "cluster is full: the coordinators",
	})
	requireDeleteMarkerWithFullDisks(t, func(f *harness.Fixture) []*clustertest.Node { return f.Cluster.Coordinators })
}

func requireDeleteMarkerWithFullDisks(t *testing.T, selectNodes func(*harness.Fixture) []*clustertest.Node) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		key := f.PutKeys("photo/", 1, 1000)[0]
		exhaustDisks(t, "bytes", selectNodes(f)...)
		require.False(t, f.GetReport().AcceptsPuts)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		_, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.ErrorIs(t, err, client.ErrKeyNotFound)
	})
}

func TestFullCoordinatorsExpireVersionsAndAddNoMarker(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		f.PutKeys("photo", 3, 100)
		keys := f.PutKeys("photo", 3, 100)
		rule := client.LifecycleRule{ExpireAfter: 30 * time.Second, ExpireNoncurrentAfter: 30 * time.Second}
		require.NoError(t, f.Store.SetLifecycle(t.Context(), harness.Bucket, rule))
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		time.Sleep(70 * time.Second)
		var listedKeys []string
		for version, err := range f.Store.ListAllVersions(t.Context(), harness.Bucket, "") {
			require.NoError(t, err)
			listedKeys = append(listedKeys, version.Key)
		}
		require.Equal(t, keys, listedKeys)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestFullCoordinatorsDeleteAllVersions(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		key := f.PutKeys("photo/", 1, 1000)[0]
		exhaustDisks(t, "bytes", f.Cluster.Coordinators...)
		counts, err := f.Store.DeleteAllVersions(t.Context(), harness.Bucket, key, nil)
		require.NoError(t, err)
		require.Equal(t, 1, counts.ObjectCount)
	})
}

func TestLeaderDoesNotHandOverToFullVoterThatReachesOneMoreVolume(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.Fixture) {
		leader, followers := f.SplitCoordinators()
		exhaustDisks(t, "bytes", followers[0])
		time.Sleep(5 * time.Second)
		for _, node := range []*clustertest.Node{leader, followers[1]} {
			f.Cluster.Fabric.Block(f.Cluster.Volumes[0].Name, node.Name)
		}
		term := f.GetRaftReport(leader).Term
		time.Sleep(40 * time.Second)
		require.Equal(t, term, f.GetRaftReport(leader).Term)
	})
}

func TestFullVoterLeadsWhileOnlyItReachesEnoughVolumes(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		leader, followers := f.SplitCoordinators()
		full := followers[0]
		exhaustDisks(t, "bytes", full)
		for _, node := range []*clustertest.Node{leader, followers[1]} {
			f.Cluster.Fabric.Block(f.Cluster.Volumes[0].Name, node.Name)
		}
		time.Sleep(10 * time.Second)
		term := f.GetRaftReport(full).Term
		time.Sleep(30 * time.Second)
		f.PutKeys("photo/", 3, 1000)
		require.Equal(t, term, f.GetRaftReport(full).Term)
		require.True(t, f.GetRaftReport(full).IsLeader)

		f.Cluster.Fabric.Unblock(f.Cluster.Volumes[0].Name, followers[1].Name)
		time.Sleep(20 * time.Second)
		require.True(t, f.GetRaftReport(followers[1]).IsLeader)
	})
}
