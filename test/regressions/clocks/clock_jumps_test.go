package clocks

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// clockErrors holds the errors of each coordinator's clocks, by address.
type clockErrors struct {
	wall, monotonic sync.Map
}

func getClockError(errors *sync.Map, address string) *atomic.Int64 {
	clockError, _ := errors.LoadOrStore(address, new(atomic.Int64))
	return clockError.(*atomic.Int64)
}

func (e *clockErrors) stepWallClock(node *clustertest.Node, step time.Duration) {
	getClockError(&e.wall, node.Address).Add(int64(step))
}

func (e *clockErrors) stepBothClocks(node *clustertest.Node, step time.Duration) {
	e.stepWallClock(node, step)
	getClockError(&e.monotonic, node.Address).Add(int64(step))
}

func runWithClockSteps(t *testing.T, config clustertest.Config, test func(*testing.T, *harness.Fixture, *clockErrors)) {
	var errors clockErrors
	newClock := func(clockError *atomic.Int64) func() time.Time {
		return func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) }
	}
	config.ConfigureCoordinator = func(config *coordinator.Config) {
		config.GetWallTime = newClock(getClockError(&errors.wall, config.ListenAddress))
		config.GetMonotonicTime = newClock(getClockError(&errors.monotonic, config.ListenAddress))
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) { test(t, f, &errors) })
}

func requireCorrectDate(f *harness.Fixture, key string) {
	f.T.Helper()
	date := f.PutAndGetDate(key, 100)
	require.WithinDuration(f.T, time.Now(), date, 20*time.Millisecond, key)
}

func TestJumpsOfTheLeadersClockSourceExpireNothing(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
		f.PutKeys("photo/", 3, 100)
		f.SetRules(client.LifecycleRule{ExpireAfter: 30 * client.Day})
		time.Sleep(5 * time.Second)
		leader, _ := f.SplitCoordinators()
		for range 20 {
			errors.stepBothClocks(leader, 40*client.Day)
			time.Sleep(230 * time.Millisecond)
		}
		f.RequireObjectCount(3)
	})
}

func TestClocksThatAreWrongOneAfterAnotherExpireNothing(t *testing.T) {
	for _, isolation := range []time.Duration{0, 30 * time.Second} {
		t.Run(fmt.Sprint("first is isolated for ", isolation), func(t *testing.T) {
			runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
				f.PutKeys("photo/", 3, 100)
				f.SetRules(client.LifecycleRule{ExpireAfter: 30 * client.Day})
				_, followers := f.SplitCoordinators()
				errors.stepWallClock(followers[0], year)
				time.Sleep(5 * time.Second)
				f.Cluster.Fabric.Isolate(followers[0].Name)
				errors.stepWallClock(followers[0], -year)
				time.Sleep(isolation)
				errors.stepWallClock(followers[1], year)
				f.RequireObjectCount(3)
				f.Cluster.Fabric.Reconnect(followers[0].Name)
				f.RequireObjectCount(3)
			})
		})
	}
}

func TestJumpOfTheLeadersClockSourceForgetsNothing(t *testing.T) {
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinatorCount, " coordinators"), func(t *testing.T) {
			config := clustertest.Config{CoordinatorCount: coordinatorCount}
			runWithClockSteps(t, config, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
				tokenContext, keys := client.WithIdempotencyToken(t.Context(), "token"), f.PutKeys("photo/", 1, 100)
				require.NoError(t, f.Store.Delete(tokenContext, harness.Bucket, keys[0], nil))
				f.PutKeys("photo/", 1, 100)
				upload, err := f.Store.CreateUpload(t.Context(), harness.Bucket, "video", nil)
				require.NoError(t, err)

				// A follower's earlier jump must not confirm the leader's.
				leader, followers := f.SplitCoordinators()
				for _, node := range append(followers[:len(followers)/2], leader) {
					errors.stepBothClocks(node, 25*time.Hour)
					time.Sleep(5 * time.Second)
					errors.stepWallClock(node, -25*time.Hour)
					time.Sleep(5 * time.Second)
				}

				require.NoError(t, f.Store.Delete(tokenContext, harness.Bucket, keys[0], nil))
				require.Zero(t, f.CountUnreadableKeys(keys), "the repeated delete has applied again")
				_, err = f.Store.GetUpload(t.Context(), upload)
				require.NoError(t, err)
			})
		})
	}
}

func TestLeaderWithSmallClockErrorDatesByTheMajority(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture, errors *clockErrors) {
		leader, _ := f.SplitCoordinators()
		for _, step := range []time.Duration{-450 * time.Millisecond, 900 * time.Millisecond} {
			errors.stepWallClock(leader, step)
			requireCorrectDate(f, step.String())
		}
	})
}

func TestOneOfTwoReachableClocksDatesNoObject(t *testing.T) {
	for _, step := range []time.Duration{client.Day, -time.Hour} {
		for wrongIndex, role := range []string{"leader", "follower"} {
			t.Run(fmt.Sprint(role, " is wrong by ", step), func(t *testing.T) {
				runWithClockSteps(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture, errors *clockErrors) {
					leader, followers := f.SplitCoordinators()
					remaining := []*clustertest.Node{leader, followers[0]}
					time.Sleep(5 * time.Second)
					followers[1].Kill()
					// TestStepOfOneOfTwoClockSourcesRefusesWrites covers a step forward of the monotonic clock.
					errors.stepWallClock(remaining[wrongIndex], max(step, 0))
					errors.stepBothClocks(remaining[wrongIndex], min(step, 0))
					time.Sleep(15 * time.Second)
					requireCorrectDate(f, "before the restarts")
					for _, node := range remaining {
						node.Kill()
						node.Start()
						time.Sleep(5 * time.Second)
						requireCorrectDate(f, "after the restart of "+node.Name)
					}
					f.SetRules(client.LifecycleRule{ExpireAfter: time.Minute})
					f.RequireObjectCount(3)
				})
			})
		}
	}
}

func TestWritesAreRefusedWhileNoMajoritySupportsADate(t *testing.T) {
	for _, step := range []time.Duration{client.Day, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
				keys, nodes := f.PutKeys("photo/", 1, 100), f.Cluster.Coordinators
				time.Sleep(5 * time.Second)
				for _, node := range nodes {
					node.Kill()
				}
				errors.stepWallClock(nodes[0], step)
				nodes[0].Start()
				nodes[1].Start()
				time.Sleep(10 * time.Second)

				for _, size := range []int{0, 100} {
					_, err := f.Store.Put(t.Context(), harness.Bucket, "new", bytes.NewReader(make([]byte, size)), nil)
					require.ErrorIs(t, err, client.ErrUnavailable)
					require.ErrorContains(t, err, "clocks")
				}
				require.ErrorIs(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil), client.ErrUnavailable)
				require.Zero(t, f.CountUnreadableKeys(keys))
				require.Contains(t, strings.Join(f.GetReport().Problems, "\n"), "clocks")

				nodes[2].Start()
				f.WaitUntilHealthy()
				requireCorrectDate(f, "new")
			})
		})
	}
}

func TestUnsynchronizedClocksAllowARollingRestart(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture, errors *clockErrors) {
		errors.stepWallClock(f.Cluster.Coordinators[0], -time.Minute)
		errors.stepWallClock(f.Cluster.Coordinators[2], time.Minute)
		for _, node := range f.Cluster.Coordinators {
			time.Sleep(5 * time.Second)
			node.Kill()
			time.Sleep(5 * time.Second)
			requireCorrectDate(f, "without "+node.Name)
			node.Start()
		}
	})
}
