package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// All durations in this file are on the fake clock.
const (
	maxFailoverLatency  = time.Second
	maxReroutingLatency = 500 * time.Millisecond
	maxRefusalLatency   = 5 * time.Second
)

type nodeFault func(*fixture, *clustertest.Node)

func killNode(_ *fixture, node *clustertest.Node) { node.Kill() }

// isolateNode looks like a pause to every other node.
func isolateNode(store *fixture, node *clustertest.Node) {
	store.cluster.Fabric.Isolate(node.Name)
}

func runWithEachFault(t *testing.T, config clustertest.Config, test func(*testing.T, *fixture, nodeFault)) {
	t.Parallel()
	for name, fault := range map[string]nodeFault{"killed": killNode, "isolated": isolateNode} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, config, func(t *testing.T, store *fixture) { test(t, store, fault) })
		})
	}
}

// requireServiceDuring creates and reads keys, in an open loop, before and after injectFault runs. A put that applied
// twice would fail its condition.
func (f *fixture) requireServiceDuring(maxLatency time.Duration, injectFault func()) {
	f.t.Helper()
	f.cluster.Fabric.SetDelay(rpctest.AnyHost, rpctest.AnyHost, time.Millisecond)
	var requests errgroup.Group
	for index := range 300 {
		if index == 50 {
			requests.Go(func() error {
				injectFault()
				return nil
			})
		}
		requests.Go(func() error { return f.createAndRead(fmt.Sprint("key-", index), maxLatency) })
		time.Sleep(2 * time.Millisecond)
	}
	require.NoError(f.t, requests.Wait())
}

func (f *fixture) createAndRead(key string, maxLatency time.Duration) error {
	var putError, getError error
	var content []byte
	putLatency := measureDuration(func() {
		_, putError = f.Put(f.t.Context(), bucket, key, strings.NewReader(key), &client.PutOptions{
			Condition: client.Condition{IfAbsent: true},
		})
	})
	getLatency := measureDuration(func() { content, getError = f.readContent(key, nil) })
	if err := errors.Join(putError, getError); err != nil {
		return err
	}
	if string(content) != key || max(putLatency, getLatency) > maxLatency {
		return fmt.Errorf("%s: put took %v, get took %v and returned %q", key, putLatency, getLatency, content)
	}
	return nil
}

func TestLeaderFaultCausesNoError(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(_ *testing.T, store *fixture, fault nodeFault) {
		leader := store.findLeader()
		store.requireServiceDuring(maxFailoverLatency, func() { fault(store, leader) })
	})
}

func TestFollowerFaultIsRoutedAround(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(_ *testing.T, store *fixture, fault nodeFault) {
		follower := store.findFollowers()[0]
		store.requireServiceDuring(maxReroutingLatency, func() { fault(store, follower) })
	})
}

func TestVolumeFaultsAreRoutedAround(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(_ *testing.T, store *fixture, fault nodeFault) {
		store.requireServiceDuring(maxReroutingLatency, func() {
			fault(store, store.cluster.Volumes[0])
			fault(store, store.cluster.Volumes[1])
		})
	})
}

func TestStalledDiskIsRoutedAround(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.requireServiceDuring(maxReroutingLatency, func() {
			t.Cleanup(store.cluster.Volumes[0].FS.(*disktest.FS).Stall())
		})
	})
}

func TestGetNeedsOnlyOneReplica(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(t *testing.T, store *fixture, fault nodeFault) {
		content := generateContent(videoBytes)
		store.putContent("video", content)
		volumes := store.findVolumes("video")
		fault(store, volumes[0])
		fault(store, volumes[1])
		require.Less(t, measureDuration(func() { store.requireContent("video", content) }), maxReroutingLatency)

		fault(store, volumes[2])
		_, err := store.readContent("video", nil)
		require.ErrorIs(t, err, client.ErrUnreadable)
		require.NotErrorIs(t, err, client.ErrNotFound)
	})
}

func TestGetIsRefusedPromptlyWhenNoVolumeAnswers(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(t *testing.T, store *fixture, fault nodeFault) {
		store.putContent("video", generateContent(videoBytes))
		for _, volume := range store.findVolumes("video") {
			fault(store, volume)
		}
		for _, reader := range []*fixture{store, store.connect(client.Config{})} { // With and without open connections.
			var err error
			require.Less(t, measureDuration(func() { _, err = reader.readContent("video", nil) }), maxRefusalLatency)
			require.ErrorIs(t, err, client.ErrUnreadable)
		}
	})
}

func TestGetWaitsForSlowDisksOfVolumesThatAnswer(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		const readLatency = 2 * maxRefusalLatency
		content := generateContent(1 << 20)
		store.putContent("key", content)
		for _, volume := range store.cluster.Volumes {
			fs := volume.FS.(*disktest.FS)
			defer fs.SetInjector(nil)
			endTime := time.Now().Add(readLatency)
			fs.SetInjector(func(operation disktest.Operation) error {
				if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".segment") {
					time.Sleep(time.Until(endTime))
				}
				return nil
			})
		}
		require.GreaterOrEqual(t, measureDuration(func() { store.requireContent("key", content) }), readLatency)
	})
}

func TestLargePutSurvivesLeaderAndVolumeFaults(t *testing.T) {
	runWithEachFault(t, clustertest.Config{}, func(t *testing.T, store *fixture, fault nodeFault) {
		store.putContent("video", []byte("reveals the placement"))
		leader, volumes, content := store.findLeader(), store.findVolumes("video"), generateContent(videoBytes)
		store.cluster.Fabric.SetDelay(clientHost, rpctest.AnyHost, time.Millisecond)
		_, err := store.Put(t.Context(), bucket, "video", interruptBody(content, func() {
			fault(store, leader)
			fault(store, volumes[0])
		}), nil)
		require.NoError(t, err)
		store.requireContent("video", content)
	})
}

func TestEquallySlowVolumesCauseNoAbort(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		for _, volume := range store.cluster.Volumes {
			// The delay exceeds protocol.KeepaliveTimeout, so the put also depends on keepalives.
			store.cluster.Fabric.SetDelay(clientHost, volume.Name, 2*time.Second)
		}
		store.putContent("key", []byte("content"))
		require.Zero(t, store.getMetric("transaction_retries_total"))
	})
}

func TestSlowVolumeWithoutAlternativeCausesNoAbort(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		store.cluster.Fabric.SetDelay(clientHost, store.cluster.Volumes[0].Name, 2*time.Second)
		store.putContent("key", []byte("content"))
		require.Zero(t, store.getMetric("transaction_retries_total"))
	})
}

// requireRefusals checks that a put and a delete are refused in time. expected lists the acceptable errors.
func (f *fixture) requireRefusals(key string, expected ...error) {
	f.t.Helper()
	var putError, deleteError error
	require.Less(f.t, measureDuration(func() {
		_,
			putError = f.Put(f.t.Context(), bucket, key, strings.NewReader("refused"), nil)
	}), maxRefusalLatency)
	require.Less(f.t, measureDuration(func() { deleteError = f.Delete(f.t.Context(), bucket, key, nil) }),
		maxRefusalLatency)
	for _, err := range []error{putError, deleteError} {
		require.True(f.t, slices.ContainsFunc(expected, func(class error) bool { return errors.Is(err, class) }),
			"unexpected result: %v", err)
	}
}

func TestMutationsAreRefusedWithoutEnoughNodes(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range map[string]func(*fixture) []*clustertest.Node{
		"followers": (*fixture).findFollowers,
		"leader and follower": func(store *fixture) []*clustertest.Node {
			return append(store.findFollowers()[:1], store.findLeader())
		},
		"one of 3 volumes": func(store *fixture) []*clustertest.Node { return store.cluster.Volumes[:1] },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(_ *testing.T, store *fixture) {
				store.putContent("key", []byte("original"))
				for _, node := range selectNodes(store) {
					isolateNode(store, node)
				}
				store.requireRefusals("concurrent with the fault", client.ErrUnavailable, client.ErrOutcomeUnknown)
				store.requireRefusals("key", client.ErrUnavailable)
				store.cluster.Fabric.Heal()
				store.putContent("after the fault", []byte("content"))
				store.requireContent("key", []byte("original"))
			})
		})
	}
}

func TestPutCancelledAfterStagingHasAnUnknownOutcome(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("key", []byte("opens the connections"))
		for _, volume := range store.cluster.Volumes {
			store.cluster.Fabric.Block(volume.Name, clientHost)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := store.Put(ctx, bucket, "key", strings.NewReader("content"), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestFailedSyncOfAVolumeLeavesTheOutcomeUnknown(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, store *fixture) {
		store.cluster.Volumes[0].FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync && strings.HasSuffix(operation.Path, ".segment") {
				return syscall.EIO
			}
			return nil
		})
		defer store.cluster.Volumes[0].Kill()
		// The volume recovers the record at its next start, so a leader that has missed the abort commits it.
		_, err := store.Put(t.Context(), bucket, "key", strings.NewReader("content"), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	})
}

// Without a follower and half of the witnesses, the leader keeps its leadership but commits nothing (R17).
func TestWritesEndWhileTheLeaderCannotCommit(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		time.Sleep(time.Minute)
		admin := store.cluster.NewOperator()
		defer admin.Close()
		report, err := admin.GetReport(t.Context())
		require.NoError(t, err)
		witnesses := slices.DeleteFunc(report.Volumes, func(volume health.VolumeReport) bool {
			return !volume.IsWitness
		})
		isolateNode(store, store.findFollowers()[0])
		for _, node := range store.cluster.Volumes {
			if slices.ContainsFunc(witnesses[:(len(witnesses)+1)/2], func(witness health.VolumeReport) bool {
				return witness.Address == node.Address
			}) {
				isolateNode(store, node)
			}
		}

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var deletion errgroup.Group
		deletion.Go(func() error { return store.Delete(ctx, bucket, "other", nil) })
		_, err = store.Put(ctx, bucket, "key", strings.NewReader("content"), nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorIs(t, deletion.Wait(), client.ErrOutcomeUnknown)
		require.NoError(t, ctx.Err())
	})
}
