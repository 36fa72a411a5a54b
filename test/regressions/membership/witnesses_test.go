package membership

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestLossOfLeaderRackAndAnotherWitnessNeedsNoOperator(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 50, 1000)
		leader, _ := f.SplitCoordinators()
		lost, volumes := []*clustertest.Node{leader}, f.GetReport().Volumes
		for _, volume := range volumes {
			if volume.FailureDomain == "rack-0" {
				lost = append(lost, f.FindVolumeNode(volume.Name))
			}
		}
		other := slices.IndexFunc(volumes, func(volume health.VolumeReport) bool {
			return volume.IsWitness && volume.FailureDomain != "rack-0"
		})
		for _, node := range append(lost, f.FindVolumeNode(volumes[other].Name)) {
			node.Kill()
		}
		time.Sleep(10 * time.Second)
		f.PutKeys("after/", 5, 1000)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestLossOfLeaderAndTwoOfFourVolumesNeedsNoOperator(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 50, 1000)
		leader, _ := f.SplitCoordinators()
		lost := f.ListWitnessMajority()[:2]
		leader.Kill()
		harness.KillNodes(lost)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))

		lost[0].FS = disktest.New()
		lost[0].Start()
		time.Sleep(10 * time.Second)
		f.PutKeys("after/", 5, 1000)
	})
}

func TestResumptionStatesItsConditions(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 20, 1000)
		leader, followers := f.SplitCoordinators()
		gone, restarted := followers[0], followers[1]
		for _, node := range append(f.ListWitnessMajority(), gone) {
			node.Kill()
		}
		time.Sleep(10 * time.Second)
		require.Contains(t, f.DescribeProblems(), "zalstore coordinator resume "+gone.Address)

		requireRefusal := func(expected string, areDisksCurrent bool, abandoned ...string) {
			_, err := f.Admin.PlanResumption(t.Context(), abandoned, areDisksCurrent)
			require.ErrorContains(t, err, expected)
		}
		requireRefusal(gone.Address+" does not answer", false)
		requireRefusal(leader.Address+" is running", false, gone.Address, leader.Address)
		restarted.Kill()
		requireRefusal("zalstore recover", true, gone.Address, restarted.Address)
		ownDisk := restarted.FS
		restarted.FS = disktest.New()
		restarted.Start()
		time.Sleep(10 * time.Second)
		requireRefusal("no majority", true, gone.Address)
		restarted.Kill()
		restarted.FS = ownDisk
		restarted.Start()
		time.Sleep(10 * time.Second)
		requireRefusal("--disks-are-current", false, gone.Address)

		f.ResumeService(true, gone)
		require.Zero(t, f.CountUnreadableKeys(keys))
		require.Len(t, f.GetReport().Coordinators, 2)
	})
}

func TestAllCoordinatorsRestartAfterLossOfWitnessMajority(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 20, 1000)
		for _, node := range append(f.ListWitnessMajority(), f.Cluster.Coordinators...) {
			node.Kill()
		}
		for _, node := range f.Cluster.Coordinators {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		require.Contains(t, f.DescribeProblems(), "run 'zalstore coordinator resume'")
		f.ResumeService(false)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// The failures are within the brief's bounds: a minority of the coordinators, and at most 2 volumes of any key. With
// 12 volumes, a coordinator majority and 9 volumes in 3 failure domains remain.
func TestServiceResumesAfterLossOfLeaderAndWitnessMajority(t *testing.T) {
	smallConfig := harness.NewWitnessedRackConfig()
	smallConfig.VolumeCount = 4
	for _, testCase := range []struct {
		name   string
		config clustertest.Config
		// lastFailureDelay is the time from the other failures until the last witness fails.
		lastFailureDelay time.Duration
	}{
		{"12 volumes at once", harness.NewWitnessedRackConfig(), 0},
		{"12 volumes within 25 s", harness.NewWitnessedRackConfig(), 25 * time.Second},
		{"4 volumes at once", smallConfig, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			harness.RunWithCluster(t, testCase.config, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(10 * time.Second)
				keys := f.PutKeys("photo/", 50, 1000)
				leader, err := f.Cluster.FindLeader(t.Context())
				require.NoError(t, err)
				witnesses := f.ListWitnessMajority()
				for _, node := range witnesses[:len(witnesses)-1] {
					node.Kill()
				}
				if testCase.lastFailureDelay > 0 {
					leader.Kill()
					time.Sleep(testCase.lastFailureDelay)
				}
				witnesses[len(witnesses)-1].Kill()
				leader.Kill()
				time.Sleep(3 * protocol.DefaultVolumeLostTimeout)

				status := f.DescribeProblems()
				require.Contains(t, status, "zalstore coordinator resume "+leader.Address)
				for _, node := range witnesses {
					require.Regexp(t, `most witnesses are gone \([^)]*(`+node.Address+"|"+node.Name+`)\b`, status)
				}
				f.ResumeService(false, leader)

				assert.Zero(t, f.CountUnreadableKeys(keys),
					"of %d keys, those unreadable 15 minutes after the loss of 1 coordinator and %d volumes", len(keys),
					len(witnesses))
				if liveCount := len(f.Cluster.Volumes) - len(witnesses); liveCount >= protocol.ReplicaCount {
					_, err = f.Store.Put(t.Context(), harness.Bucket, "new", bytes.NewReader([]byte("content")), nil)
					assert.NoError(t, err, "put with %d live volumes", liveCount)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					assert.NoError(t, f.Admin.RemoveCoordinator(ctx, leader.Address), "remove the dead coordinator")
					time.Sleep(2 * protocol.WitnessDownTimeout)
					for _, node := range witnesses {
						assert.False(t, f.GetVolumeReport(node).IsWitness, "%s is still a witness", node.Name)
					}
				}
			})
		})
	}
}

func TestHungWitnessesAreReplaced(t *testing.T) {
	runWitnessFailures(t, (*harness.Fixture).BlockDisk)
}

func TestKilledWitnessesAreReplaced(t *testing.T) {
	runWitnessFailures(t, func(_ *harness.Fixture, node *clustertest.Node) { node.Kill() })
}

// runWitnessFailures applies injectFault to 3 witnesses, 6 minutes apart, and then kills the leader.
func runWitnessFailures(t *testing.T, injectFault func(*harness.Fixture, *clustertest.Node)) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 12}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		keys := f.PutKeys("before/", 20, 1000)
		var failedNames []string
		for _, volume := range f.GetReport().Volumes {
			if volume.IsWitness && len(failedNames) < 3 {
				failedNames = append(failedNames, volume.Name)
				injectFault(f, f.FindVolumeNode(volume.Name))
				f.PutKeys(volume.Name+"/", 30, 1000)
				time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
			}
		}
		for _, name := range failedNames {
			assert.False(t, f.GetVolumeReport(f.FindVolumeNode(name)).IsWitness, "%s is still a witness", name)
		}

		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(2 * time.Minute)
		_, err = f.Store.Put(t.Context(), harness.Bucket, "after", bytes.NewReader([]byte("content")), nil)
		assert.NoError(t, err, "put 2 minutes after the loss of 1 of 3 coordinators, with 9 healthy volumes")
		assert.Zero(t, f.CountUnreadableKeys(keys), "unreadable keys of %d", len(keys))
	})
}

// The witnesses alone hold the fence.
func TestFencedCoordinatorsServeNothingWhileTheyCannotReachTheVolumes(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 1000)[0]
		for _, node := range f.Cluster.Coordinators {
			node.Kill()
		}
		time.Sleep(5 * time.Second)
		survivor := f.Cluster.Coordinators[0]
		plan, err := recovery.RecoverCoordinator(t.Context(), recovery.Config{
			FS: survivor.FS.(*disktest.FS).Clone(), DataDirectory: "/successor",
			Coordinators: []string{"127.0.0.1:8001"}, Address: "127.0.0.1:8001",
			Client: f.Admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: func(string) {},
		}, survivor.DataDirectory)
		require.NoError(t, err)
		require.True(t, plan.IsFenced)

		for _, node := range f.Cluster.Coordinators {
			for _, volume := range f.Cluster.Volumes {
				f.Cluster.Fabric.Block(node.Name, volume.Name)
			}
			node.Start()
		}
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.Store.Head(ctx, harness.Bucket, key)
		assert.ErrorIs(t, err, client.ErrUnavailable, "lookup in the fenced cluster")
		assert.Error(t, f.Store.CreateBucket(ctx, "videos"), "mutation in the fenced cluster")

		f.Cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		_, err = f.Admin.PlanResumption(t.Context(), nil, true)
		assert.ErrorContains(t, err, "a restored cluster has replaced")
	})
}
