package clocks

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const year = 365 * client.Day

func TestRulesOfDaysAreScannedDaily(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
		f.SetAllClockErrors(setError, 12*time.Hour) // The fake clock starts at midnight.
		time.Sleep(5 * time.Second)
		for _, prefix := range []string{"one/", "two/", "kept/"} {
			f.PutKeys(prefix, 1, 100)
		}
		f.SetRules(client.LifecycleRule{Prefix: "one/", ExpireAfter: client.Day},
			client.LifecycleRule{Prefix: "two/", ExpireAfter: 2 * client.Day})
		for _, step := range [][2]int{{12, 3}, {47, 3}, {49, 2}, {71, 2}, {73, 1}} {
			f.SetAllClockErrors(setError, time.Duration(step[0])*time.Hour)
			f.RequireObjectCount(step[1])
		}
	})
}

func TestOneClockThatIsAheadExpiresNothing(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
		f.PutKeys("photo/", 3, 100)
		f.SetRules(client.LifecycleRule{ExpireAfter: client.Day},
			client.LifecycleRule{ExpireOn: time.Now().Add(30 * client.Day).Truncate(client.Day)})
		for _, wrong := range f.Cluster.Coordinators {
			setError(wrong, year)
			f.RequireObjectCount(3)
			for range 2 { // The next leader knows only two clocks.
				leader, _ := f.SplitCoordinators()
				leader.Kill()
				f.RequireObjectCount(3)
				leader.Start()
				f.WaitUntilHealthy()
			}
			setError(wrong, 0)
			time.Sleep(5 * time.Second)
		}
		_, followers := f.SplitCoordinators()
		setError(followers[0], year)
		setError(followers[1], year)
		f.RequireObjectCount(0)
	})
}

func TestOneClockThatIsBehindAgesNoObject(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
		leader, followers := f.SplitCoordinators()
		leader.Kill()
		for _, wrong := range followers {
			setError(wrong, -year)
			time.Sleep(10 * time.Second)
			require.WithinDuration(t, time.Now(), f.PutAndGetDate(wrong.Name, 100), time.Second)
			setError(wrong, 0)
		}
		leader.Start()
		f.SetRules(client.LifecycleRule{ExpireAfter: time.Minute})
		f.RequireObjectCount(2)
		time.Sleep(2 * time.Minute)
		f.RequireObjectCount(0)
	})
}

func TestAgesStartNoEarlierThanTheRaise(t *testing.T) {
	config := clustertest.Config{InitialVersion: new(protocol.ClusterVersion0)}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 1, 100)
		rule := client.LifecycleRule{ExpireAfter: time.Minute}
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		time.Sleep(5 * time.Second)
		f.SetRules(rule)
		f.RequireObjectCount(1)
		time.Sleep(2 * time.Minute)
		f.RequireObjectCount(0)
	})
}

func TestScansContinueAfterAllClocksWereAhead(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
		f.SetAllClockErrors(setError, year)
		f.SetRules(client.LifecycleRule{ExpireAfter: 3 * time.Second})
		time.Sleep(10 * time.Second)
		f.SetAllClockErrors(setError, 0)
		time.Sleep(10 * time.Second)
		f.PutKeys("photo/", 1, 100)
		f.RequireObjectCount(0)
	})
}

func TestLifecycleScanResumesAfterAnElection(t *testing.T) {
	const keyCount, scannedRowsMetric = 8000, "zalstore_lifecycle_scanned_rows_total"
	var registries sync.Map
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.Registerer = prometheus.NewRegistry()
		registries.Store(config.ListenAddress, config.Registerer)
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		var writers errgroup.Group
		writers.SetLimit(32)
		for index := range keyCount {
			writers.Go(func() error {
				options := &client.PutOptions{Tags: map[string]string{"parity": fmt.Sprint(index % 2)}}
				_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprintf("%05d", index), strings.NewReader(""), options)
				return err
			})
		}
		require.NoError(t, writers.Wait())
		leader, followers := f.SplitCoordinators()
		for _, node := range followers { // The scan then outlasts a report of its progress.
			f.Cluster.Fabric.SetDelay(leader.Name, node.Name, 80*time.Millisecond)
		}
		f.SetRules(client.LifecycleRule{Tags: map[string]string{"parity": "0"}, ExpireOn: time.Now().Truncate(client.Day)})
		for deadline := time.Now().Add(time.Minute); f.CountObjects() > keyCount-3200; {
			time.Sleep(10 * time.Millisecond)
			require.True(t, time.Now().Before(deadline))
		}
		leader.Kill()
		f.RequireObjectCount(keyCount / 2)

		var scannedCount float64
		for _, node := range followers {
			registry, _ := registries.Load(node.Address)
			families, err := registry.(*prometheus.Registry).Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == scannedRowsMetric {
					scannedCount += family.Metric[0].Counter.GetValue()
				}
			}
		}
		require.Positive(t, scannedCount)
		require.Less(t, scannedCount, float64(keyCount/2), "a new cycle would read every key that stays")
	})
}

func TestConcurrentLifecycleUpdatesAreAllKept(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		var writers errgroup.Group
		for range 8 {
			writers.Go(func() error {
				return f.Store.UpdateLifecycle(t.Context(), harness.Bucket, func(lifecycle *client.Lifecycle) error {
					lifecycle.Rules = append(lifecycle.Rules, client.LifecycleRule{ExpireAfter: client.Day})
					return nil
				})
			})
		}
		require.NoError(t, writers.Wait())
		lifecycle, err := f.Store.GetLifecycle(t.Context(), harness.Bucket)
		require.NoError(t, err)
		require.Len(t, lifecycle.Rules, 8)
	})
}

func TestRestoreSuspendsARuleThatWasRemovedSince(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 3, 100)
		f.SetRules(client.LifecycleRule{ExpireAfter: 20 * time.Second})
		path, _ := f.CreateBackup()
		f.SetRules()
		f.RestoreCoordinators(path)
		f.MoveVolumes(f.Cluster.Volumes...)
		time.Sleep(time.Minute)
		require.Zero(t, f.CountUnreadableKeys(keys))
		require.Contains(t, fmt.Sprint(f.GetReport().Warnings), "lifecycle resume "+harness.Bucket)

		require.NoError(t, f.Store.UpdateLifecycle(t.Context(), harness.Bucket, func(lifecycle *client.Lifecycle) error {
			require.True(t, lifecycle.Suspended)
			lifecycle.Suspended = false
			return nil
		}))
		f.RequireObjectCount(0)
		require.Empty(t, f.GetReport().SuspendedLifecycles)
	})
}

func TestRollbackSuspendsARuleThatWasRemovedSince(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 3, 100)
		f.SetRules(client.LifecycleRule{ExpireAfter: 2 * time.Minute})
		r := f.PrepareRollback()
		f.SetRules()
		time.Sleep(4 * time.Minute)
		for node := range r.Disks {
			node.Kill()
		}
		r.StartOnCopies()
		time.Sleep(time.Minute)
		require.NoError(t, f.Admin.DismissVolumes(t.Context(), f.GetReport().ListAheadVolumes()))
		time.Sleep(time.Minute)
		f.Store = f.ConnectClient("later-client", 0)
		f.RequireObjectCount(3)
	})
}
