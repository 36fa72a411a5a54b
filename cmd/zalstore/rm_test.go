package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/transfer"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// removalFixture is an in-process cluster with the bucket "photos".
type removalFixture struct {
	t            *testing.T
	cluster      *clustertest.Cluster
	store        *client.Client
	output       *console.Printer
	confirmation *console.Confirmation
}

func runWithRemovalFixture(t *testing.T, version protocol.ClusterVersion, test func(*testing.T, *removalFixture)) {
	synctest.Test(t, func(t *testing.T) {
		command := &cobra.Command{}
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		f := &removalFixture{t: t, output: console.AddJSONFlag(command)}
		f.confirmation = console.AddYesFlag(command, f.output)
		require.NoError(t, command.ParseFlags([]string{"--yes"}))
		f.cluster = clustertest.StartForTest(t, clustertest.Config{
			CoordinatorCount: 1, VolumeCount: 3, InitialVersion: &version,
			// A large memtable keeps the tombstones.
			ConfigureCoordinator: func(config *coordinator.Config) { config.CacheBytes = metadata.DefaultCacheBytes },
		})
		f.store = f.connectClient("rm")
		require.NoError(t, f.store.CreateBucket(t.Context(), "photos"))
		test(t, f)
	})
}

func (f *removalFixture) connectClient(hostName string) *client.Client {
	store, err := client.New(client.Config{
		Coordinators: f.cluster.CoordinatorAddresses, Dialer: f.cluster.NewNetwork(hostName),
		CacheBytes: client.CacheDisabled,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { store.Close() })
	return store
}

// abandonPut leaves a put of key with 3 votes and without a Commit.
func (f *removalFixture) abandonPut(key string) {
	const stageDelay = 20 * time.Millisecond
	writer := f.connectClient("writer")
	_, err := writer.Put(f.t.Context(), "photos", "other", strings.NewReader("photo"), nil)
	require.NoError(f.t, err)
	for _, volume := range f.cluster.Volumes {
		f.cluster.Fabric.SetDelay(volume.Name, "writer", stageDelay)
	}
	go func() { _, _ = writer.Put(f.t.Context(), "photos", key, strings.NewReader("photo"), nil) }()
	time.Sleep(stageDelay / 2)
	f.cluster.Fabric.Isolate("writer")
}

func TestAbandonedPutDoesNotUndoRemovalOfAnAbsentKey(t *testing.T) {
	for version := protocol.MinServingClusterVersion; version <= protocol.SupportedClusterVersion; version++ {
		checkRemovalBesideAbandonedPut(t, version)
	}
}

func checkRemovalBesideAbandonedPut(t *testing.T, version protocol.ClusterVersion) {
	for _, versioning := range []client.Versioning{client.VersioningOff, client.VersioningEnabled} {
		runWithRemovalFixture(t, version, func(t *testing.T, f *removalFixture) {
			if versioning != client.VersioningOff {
				require.NoError(t, f.store.SetVersioning(t.Context(), "photos", versioning))
			}
			f.abandonPut("cat")
			require.NoError(t, deleteKey(t.Context(), f.store, "photos", "cat", client.DeleteOptions{}, f.output))
			time.Sleep(time.Minute)
			page, err := f.store.ListVersions(t.Context(), "photos", nil)
			require.NoError(t, err)
			require.Equal(t, "other", page.Versions[0].Key)
		})
	}
}

func TestRemovalOfADirectoryFailsBehindAnEmptyPage(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		var puts errgroup.Group
		puts.SetLimit(64)
		startPut := func(key string) {
			puts.Go(func() error {
				_, err := f.store.Put(t.Context(), "photos", key, strings.NewReader(""), nil)
				return err
			})
		}
		for index := range 21_000 {
			startPut(fmt.Sprint("album/deleted/", index))
		}
		startPut("album/kept")
		require.NoError(t, puts.Wait())
		_, err := transfer.DeletePrefix(t.Context(), f.store, "photos", "album/deleted/", func(int) {})
		require.NoError(t, err)
		err = deleteKey(t.Context(), f.store, "photos", "album", client.DeleteOptions{}, f.output)
		require.ErrorIs(t, err, client.ErrKeyNotFound)
	})
}

func TestRecursiveRemovalWithUnknownOutcomesIsAPartialEffect(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		const replyDelay = 100 * time.Millisecond
		store := f.connectClient("interrupted")
		f.cluster.Fabric.SetDelay(f.cluster.Coordinators[0].Name, "interrupted", replyDelay)
		// The command is interrupted during each of its round trips.
		for timeout := replyDelay / 2; ; timeout += replyDelay {
			_, err := f.store.Put(t.Context(), "photos", "cat", strings.NewReader(""), nil)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			err = deletePrefix(ctx, store, "photos", "", f.confirmation, f.output)
			if cancel(); err == nil {
				return
			}
			require.Equal(t, exitFailure, getExitCode(err, true), err)
		}
	})
}

func TestAbandonedPutDoesNotUndoRemovalOfAPrefix(t *testing.T) {
	for _, deletesAllVersions := range []bool{false, true} {
		runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
			if f.abandonPut("album/cat"); deletesAllVersions {
				options := client.DeleteAllVersionsOptions{Recursive: true}
				require.NoError(t, deleteAllVersions(t.Context(), f.store, "photos", "album/", options, f.confirmation, f.output))
			} else {
				require.NoError(t, deletePrefix(t.Context(), f.store, "photos", "album/", f.confirmation, f.output))
			}
			time.Sleep(time.Minute)
			_, err := f.store.Head(t.Context(), "photos", "album/cat")
			require.ErrorIs(t, err, client.ErrKeyNotFound)
		})
	}
}
