package regressions

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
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
	"github.com/zalvora/zalstore/internal/volume"
)

// newWitnessedRackConfig returns a cluster of 3 failure domains with 4 volumes each.
func newWitnessedRackConfig() clustertest.Config {
	return clustertest.Config{VolumeCount: 12, ConfigureVolume: func(config *volume.Config) {
		var number int
		_, _ = fmt.Sscanf(strings.TrimPrefix(config.Name, "volume-"), "%d", &number)
		config.FailureDomain = fmt.Sprint("rack-", number%3)
	}}
}

// listWitnessMajority returns a majority of the witnesses in at most 2 failure domains, so that no key is on 3 of them.
func (f *fixture) listWitnessMajority() (nodes []*clustertest.Node) {
	witnessesByDomain, witnessCount := map[string][]*clustertest.Node{}, 0
	for _, report := range f.getReport().Volumes {
		if report.IsWitness {
			witnessesByDomain[report.FailureDomain] = append(
				witnessesByDomain[report.FailureDomain], f.findVolumeNode(report.Name))
			witnessCount++
		}
	}
	for _, groupSize := range []int{4, 3, 2, 1} {
		for _, group := range witnessesByDomain {
			if len(group) == groupSize {
				nodes = append(nodes, group...)
			}
		}
	}
	return nodes[:witnessCount/2+1]
}

func (f *fixture) resumeService(areDisksCurrent bool, abandoned ...*clustertest.Node) {
	var addresses []string
	for _, node := range abandoned {
		addresses = append(addresses, node.Address)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	plan, err := f.admin.PlanResumption(ctx, addresses, areDisksCurrent)
	require.NoError(f.t, err)
	require.NoError(f.t, f.admin.ResumeService(ctx, plan, func(string) {}))
}

// describeProblems returns what 'zalstore status' says is wrong, with or without a leader.
func (f *fixture) describeProblems() string {
	report, err := f.admin.GetReport(f.t.Context())
	if err != nil {
		return err.Error()
	}
	return strings.Join(report.Problems, "\n")
}

// splitCoordinators returns the leader and the other coordinators.
func (f *fixture) splitCoordinators() (leader *clustertest.Node, followers []*clustertest.Node) {
	leader, err := f.cluster.FindLeader(f.t.Context())
	require.NoError(f.t, err)
	isLeader := func(node *clustertest.Node) bool { return node == leader }
	return leader, slices.DeleteFunc(slices.Clone(f.cluster.Coordinators), isLeader)
}

func TestLossOfLeaderRackAndAnotherWitnessNeedsNoOperator(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("photo/", 50, 1000)
		leader, _ := f.splitCoordinators()
		lost, volumes := []*clustertest.Node{leader}, f.getReport().Volumes
		for _, volume := range volumes {
			if volume.FailureDomain == "rack-0" {
				lost = append(lost, f.findVolumeNode(volume.Name))
			}
		}
		other := slices.IndexFunc(volumes, func(volume health.VolumeReport) bool {
			return volume.IsWitness && volume.FailureDomain != "rack-0"
		})
		for _, node := range append(lost, f.findVolumeNode(volumes[other].Name)) {
			node.Kill()
		}
		time.Sleep(10 * time.Second)
		f.putKeys("after/", 5, 1000)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestLossOfLeaderAndTwoOfFourVolumesNeedsNoOperator(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("photo/", 50, 1000)
		leader, _ := f.splitCoordinators()
		lost := f.listWitnessMajority()[:2]
		leader.Kill()
		killNodes(lost)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))

		lost[0].FS = disktest.New()
		lost[0].Start()
		time.Sleep(10 * time.Second)
		f.putKeys("after/", 5, 1000)
	})
}

func TestResumptionStatesItsConditions(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("photo/", 20, 1000)
		leader, followers := f.splitCoordinators()
		gone, restarted := followers[0], followers[1]
		for _, node := range append(f.listWitnessMajority(), gone) {
			node.Kill()
		}
		time.Sleep(10 * time.Second)
		require.Contains(t, f.describeProblems(), "zalstore coordinator resume "+gone.Address)

		requireRefusal := func(expected string, areDisksCurrent bool, abandoned ...string) {
			_, err := f.admin.PlanResumption(t.Context(), abandoned, areDisksCurrent)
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

		f.resumeService(true, gone)
		require.Zero(t, f.countUnreadableKeys(keys))
		require.Len(t, f.getReport().Coordinators, 2)
	})
}

func TestAllCoordinatorsRestartAfterLossOfWitnessMajority(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys := f.putKeys("photo/", 20, 1000)
		for _, node := range append(f.listWitnessMajority(), f.cluster.Coordinators...) {
			node.Kill()
		}
		for _, node := range f.cluster.Coordinators {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		require.Contains(t, f.describeProblems(), "run 'zalstore coordinator resume'")
		f.resumeService(false)
		time.Sleep(10 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

// The failures are within the brief's bounds: a minority of the coordinators, and at most 2 volumes of any key. With
// 12 volumes, a coordinator majority and 9 volumes in 3 failure domains remain.
func TestServiceResumesAfterLossOfLeaderAndWitnessMajority(t *testing.T) {
	smallConfig := newWitnessedRackConfig()
	smallConfig.VolumeCount = 4
	for _, testCase := range []struct {
		name   string
		config clustertest.Config
		// lastFailureDelay is the time from the other failures until the last witness fails.
		lastFailureDelay time.Duration
	}{
		{"12 volumes at once", newWitnessedRackConfig(), 0},
		{"12 volumes within 25 s", newWitnessedRackConfig(), 25 * time.Second},
		{"4 volumes at once", smallConfig, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithCluster(t, testCase.config, func(t *testing.T, f *fixture) {
				time.Sleep(10 * time.Second)
				keys := f.putKeys("photo/", 50, 1000)
				leader, err := f.cluster.FindLeader(t.Context())
				require.NoError(t, err)
				witnesses := f.listWitnessMajority()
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

				status := f.describeProblems()
				require.Contains(t, status, "zalstore coordinator resume "+leader.Address)
				for _, node := range witnesses {
					require.Regexp(t, `most witnesses are gone \([^)]*(`+node.Address+"|"+node.Name+`)\b`, status)
				}
				f.resumeService(false, leader)

				assert.Zero(t, f.countUnreadableKeys(keys),
					"of %d keys, those unreadable 15 minutes after the loss of 1 coordinator and %d volumes", len(keys),
					len(witnesses))
				if liveCount := len(f.cluster.Volumes) - len(witnesses); liveCount >= protocol.ReplicaCount {
					_, err = f.store.Put(t.Context(), bucket, "new", bytes.NewReader([]byte("content")), nil)
					assert.NoError(t, err, "put with %d live volumes", liveCount)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					assert.NoError(t, f.admin.RemoveCoordinator(ctx, leader.Address), "remove the dead coordinator")
					time.Sleep(2 * protocol.WitnessDownTimeout)
					for _, node := range witnesses {
						assert.False(t, f.getVolumeReport(node).IsWitness, "%s is still a witness", node.Name)
					}
				}
			})
		})
	}
}

func TestHungWitnessesAreReplaced(t *testing.T) {
	runWitnessFailures(t, (*fixture).blockDisk)
}

func TestKilledWitnessesAreReplaced(t *testing.T) {
	runWitnessFailures(t, func(_ *fixture, node *clustertest.Node) { node.Kill() })
}

// runWitnessFailures applies injectFault to 3 witnesses, 6 minutes apart, and then kills the leader.
func runWitnessFailures(t *testing.T, injectFault func(*fixture, *clustertest.Node)) {
	runWithCluster(t, clustertest.Config{VolumeCount: 12}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		keys := f.putKeys("before/", 20, 1000)
		var failedNames []string
		for _, volume := range f.getReport().Volumes {
			if volume.IsWitness && len(failedNames) < 3 {
				failedNames = append(failedNames, volume.Name)
				injectFault(f, f.findVolumeNode(volume.Name))
				f.putKeys(volume.Name+"/", 30, 1000)
				time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
			}
		}
		for _, name := range failedNames {
			assert.False(t, f.getVolumeReport(f.findVolumeNode(name)).IsWitness, "%s is still a witness", name)
		}

		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(2 * time.Minute)
		_, err = f.store.Put(t.Context(), bucket, "after", bytes.NewReader([]byte("content")), nil)
		assert.NoError(t, err, "put 2 minutes after the loss of 1 of 3 coordinators, with 9 healthy volumes")
		assert.Zero(t, f.countUnreadableKeys(keys), "unreadable keys of %d", len(keys))
	})
}

// The witnesses alone hold the fence.
func TestFencedCoordinatorsServeNothingWhileTheyCannotReachTheVolumes(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		key := f.putKeys("photo/", 1, 1000)[0]
		for _, node := range f.cluster.Coordinators {
			node.Kill()
		}
		time.Sleep(5 * time.Second)
		survivor := f.cluster.Coordinators[0]
		plan, err := recovery.RecoverCoordinator(t.Context(), recovery.Config{
			FS: survivor.FS.(*disktest.FS).Clone(), DataDirectory: "/successor",
			Coordinators: []string{"127.0.0.1:8001"}, Address: "127.0.0.1:8001",
			Client: f.admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: func(string) {},
		}, survivor.DataDirectory)
		require.NoError(t, err)
		require.True(t, plan.IsFenced)

		for _, node := range f.cluster.Coordinators {
			for _, volume := range f.cluster.Volumes {
				f.cluster.Fabric.Block(node.Name, volume.Name)
			}
			node.Start()
		}
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.store.Head(ctx, bucket, key)
		assert.ErrorIs(t, err, client.ErrUnavailable, "lookup in the fenced cluster")
		assert.Error(t, f.store.CreateBucket(ctx, "videos"), "mutation in the fenced cluster")

		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		_, err = f.admin.PlanResumption(t.Context(), nil, true)
		assert.ErrorContains(t, err, "a restored cluster has replaced")
	})
}
