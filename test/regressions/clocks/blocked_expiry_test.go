package clocks

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// An expiry waits for earlier puts, and aborts those that stall.
func TestRefusedPutsDoNotBlockExpiry(t *testing.T) {
	for _, test := range []struct {
		version protocol.ClusterVersion
		delay   time.Duration
	}{
		{protocol.ClusterVersion2, 30 * time.Millisecond},
		{protocol.ClusterVersion2, 400 * time.Millisecond},
		{protocol.ClusterVersion3, 400 * time.Millisecond},
	} {
		version, delay := test.version, test.delay
		t.Run(fmt.Sprint("version ", version, ", delay ", delay), func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{InitialVersion: &version}, func(t *testing.T, f *harness.Fixture) {
				key := f.PutKeys("lock/", 1, 100)[0]
				for _, node := range f.Cluster.Volumes {
					f.Cluster.Fabric.SetDelay("client", node.Name, delay)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				var writers sync.WaitGroup
				for range 4 {
					writers.Go(func() {
						for options := (client.PutOptions{Condition: client.Condition{IfAbsent: true}}); ctx.Err() == nil; {
							if _, err := f.Store.Put(ctx, harness.Bucket, key, strings.NewReader("next"), &options); err == nil {
								cancel()
							}
						}
					})
					time.Sleep(delay / 4)
				}
				f.SetRules(client.LifecycleRule{ExpireAfter: 2 * time.Second})
				writers.Wait()
				require.ErrorIs(t, ctx.Err(), context.Canceled, "no put has found the key absent")
			})
		})
	}
}

func runConcurrently(f *harness.Fixture, count int, run func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(32)
	for index := range count {
		calls.Go(func() error { return run(index) })
	}
	require.NoError(f.T, calls.Wait())
}

func TestVersionBehindManyDeleteMarkersExpires(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		tags := map[string]string{"kind": "photo"}
		putVersion := func() client.VersionID {
			info, err := f.Store.Put(t.Context(), harness.Bucket, "key", bytes.NewReader(nil), &client.PutOptions{Tags: tags})
			require.NoError(t, err)
			return info.VersionID
		}
		oldestID := putVersion()
		runConcurrently(f, 1000, func(int) error { return f.Store.Delete(t.Context(), harness.Bucket, "key", nil) })
		keptID := putVersion()
		putVersion()
		f.SetRules(client.LifecycleRule{Tags: tags, ExpireNoncurrentAfter: 2 * time.Second, KeepNoncurrent: 1})
		time.Sleep(10 * time.Second)

		_, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "key", oldestID)
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.Store.HeadVersion(t.Context(), harness.Bucket, "key", keptID)
		require.NoError(t, err)
	})
}

// expiryLog collects the keys of the expiries in request logs.
type expiryLog struct {
	mutex sync.Mutex
	keys  map[string]bool
}

var expiryLinePattern = regexp.MustCompile(`operation=Expire .*key=(\S+)`)

func (l *expiryLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if match := expiryLinePattern.FindSubmatch(line); match != nil {
		l.keys[string(match[1])] = true
	}
	return len(line), nil
}

func (l *expiryLog) countKeys() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.keys)
}

func TestExpiriesThatOutliveTheirLeaderAreLogged(t *testing.T) {
	const keyCount, delay = 300, 50 * time.Millisecond
	log := &expiryLog{keys: map[string]bool{}}
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.RequestLogger = slog.New(slog.NewTextHandler(log, nil))
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		runConcurrently(f, keyCount, func(index int) error {
			_, err := f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), bytes.NewReader(nil), nil)
			return err
		})
		leader, followers := f.SplitCoordinators()
		for _, node := range followers {
			f.Cluster.Fabric.SetDelay(node.Name, leader.Name, delay)
		}
		f.SetRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		require.Eventually(t, func() bool { return log.countKeys() > 0 }, time.Minute, time.Millisecond)
		// The followers then hold the second batch, and the leader lacks their acknowledgments.
		time.Sleep(delay / 2)
		leader.Kill()
		f.RequireObjectCount(0)
		require.Equal(t, keyCount, log.countKeys())
	})
}
