package regressions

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
)

// At cluster version 1 an expiry waits for earlier puts, and from version 2 it also aborts those that stall.
func TestRefusedPutsDoNotBlockExpiry(t *testing.T) {
	for version, delay := range map[protocol.ClusterVersion]time.Duration{
		protocol.ClusterVersion1: 30 * time.Millisecond, protocol.ClusterVersion2: 400 * time.Millisecond,
	} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runWithCluster(t, clustertest.Config{InitialVersion: &version}, func(t *testing.T, f *fixture) {
				key := f.putKeys("lock/", 1, 100)[0]
				for _, node := range f.cluster.Volumes {
					f.cluster.Fabric.SetDelay("client", node.Name, delay)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				var writers sync.WaitGroup
				for range 4 {
					writers.Go(func() {
						for options := (client.PutOptions{Condition: client.Condition{IfAbsent: true}}); ctx.Err() == nil; {
							if _, err := f.store.Put(ctx, bucket, key, strings.NewReader("next"), &options); err == nil {
								cancel()
							}
						}
					})
					time.Sleep(delay / 4)
				}
				f.setRules(client.LifecycleRule{ExpireAfter: 2 * time.Second})
				writers.Wait()
				require.ErrorIs(t, ctx.Err(), context.Canceled, "no put has found the key absent")
			})
		})
	}
}

func (f *fixture) runConcurrently(count int, run func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(32)
	for index := range count {
		calls.Go(func() error { return run(index) })
	}
	require.NoError(f.t, calls.Wait())
}

func TestVersionBehindManyDeleteMarkersExpires(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		tags := map[string]string{"kind": "photo"}
		putVersion := func() client.VersionID {
			info, err := f.store.Put(t.Context(), bucket, "key", bytes.NewReader(nil), &client.PutOptions{Tags: tags})
			require.NoError(t, err)
			return info.VersionID
		}
		oldestID := putVersion()
		f.runConcurrently(1000, func(int) error { return f.store.Delete(t.Context(), bucket, "key", nil) })
		keptID := putVersion()
		putVersion()
		f.setRules(client.LifecycleRule{Tags: tags, ExpireNoncurrentAfter: 2 * time.Second, KeepNoncurrent: 1})
		time.Sleep(10 * time.Second)

		_, err := f.store.HeadVersion(t.Context(), bucket, "key", oldestID)
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = f.store.HeadVersion(t.Context(), bucket, "key", keptID)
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
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		f.runConcurrently(keyCount, func(index int) error {
			_, err := f.store.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(nil), nil)
			return err
		})
		leader, followers := f.splitCoordinators()
		for _, node := range followers {
			f.cluster.Fabric.SetDelay(node.Name, leader.Name, delay)
		}
		f.setRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		require.Eventually(t, func() bool { return log.countKeys() > 0 }, time.Minute, time.Millisecond)
		// The followers then hold the second batch, and the leader lacks their acknowledgments.
		time.Sleep(delay / 2)
		leader.Kill()
		f.requireObjectCount(0)
		require.Equal(t, keyCount, log.countKeys())
	})
}
