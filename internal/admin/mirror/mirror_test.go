package mirror

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// delayedDestination calls beforePut after the source has been read.
type delayedDestination struct {
	Destination
	beforePut func(source client.ObjectInfo)
}

func (d delayedDestination) Put(ctx context.Context, source client.ObjectInfo, content io.Reader) error {
	d.beforePut(source)
	return d.Destination.Put(ctx, source, content)
}

type fixture struct {
	*testing.T
	cluster *clustertest.Cluster
	store   *client.Client
	config  Config
}

func connectClient(t *testing.T, cluster *clustertest.Cluster, hostName string) *client.Client {
	store, err := client.New(client.Config{
		Coordinators: cluster.CoordinatorAddresses, Dialer: cluster.NewNetwork(hostName), CacheBytes: client.CacheDisabled,
	})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

// runWithBuckets runs test on a fake clock, with a mirror from the bucket "source" to "copy".
func runWithBuckets(t *testing.T, test func(*fixture)) {
	statePath := filepath.Join(t.TempDir(), "state")
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
		test(newFixture(t, cluster, statePath))
	})
}

func newFixture(t *testing.T, cluster *clustertest.Cluster, statePath string) *fixture {
	connect := func(name string) *client.Client { return connectClient(t, cluster, name) }
	f := &fixture{T: t, cluster: cluster, store: connect("test"), config: Config{
		Source: connect("source"), SourceBucket: "source", Destination: NewClusterDestination(connect("copy"), "copy"),
		StatePath: statePath, Concurrency: 20, IsOnce: true, Logger: slog.New(slog.DiscardHandler),
		OnStatus: func(Status) {}, OnDifference: func(Difference) {}, StatusInterval: time.Second,
	}}
	require.NoError(t, f.store.CreateBucket(t.Context(), "source"))
	require.NoError(t, f.store.CreateBucket(t.Context(), "copy"))
	require.NoError(t, f.store.EnableFeed(t.Context(), "source", nil))
	return f
}

func (f *fixture) put(key string, content io.Reader) {
	_, err := f.store.Put(f.Context(), "source", key, content, nil)
	require.NoError(f, err)
}

func (f *fixture) listETags(bucket string) map[string]string {
	etags := map[string]string{}
	for info, err := range f.store.ListAll(f.Context(), bucket, "") {
		require.NoError(f, err)
		etags[info.Key] = info.ETag
	}
	return etags
}

// start runs the mirror until stop is called.
func (f *fixture) start(beforePut func(client.ObjectInfo)) (stop func()) {
	config, result := f.config, make(chan error)
	config.Destination, config.IsOnce = delayedDestination{config.Destination, beforePut}, false
	ctx, cancel := context.WithCancel(f.Context())
	go func() { result <- Run(ctx, config) }()
	return func() {
		cancel()
		require.NoError(f, <-result)
	}
}

func TestChangeDuringCopyIsCopiedAfterIt(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("key", strings.NewReader("old"))
		var putCount atomic.Int32
		stop := f.start(func(client.ObjectInfo) {
			if putCount.Add(1) == 1 {
				time.Sleep(5 * time.Second)
			}
		})
		defer stop()
		time.Sleep(time.Second)
		f.put("key", strings.NewReader("newer"))
		f.put("key", strings.NewReader("newest"))
		time.Sleep(10 * time.Second)
		require.Equal(f, f.listETags("source"), f.listETags("copy"))
		require.EqualValues(f, 2, putCount.Load())
	})
}

func TestLargeObjectsDelayNoSmallOneAndAreResumed(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.config.Concurrency = maxLargeCount + 1
		content := make([]byte, minLargeBytes)
		for index := range f.config.Concurrency {
			f.put(fmt.Sprint("video", index), bytes.NewReader(content))
		}
		stop := f.start(func(source client.ObjectInfo) {
			if source.Size == minLargeBytes {
				time.Sleep(10 * time.Second)
			}
		})
		time.Sleep(time.Second)
		f.put("photo", strings.NewReader("photo"))
		time.Sleep(time.Second)
		require.Len(f, f.listETags("copy"), 1)
		stop()
		require.NoError(f, Run(f.Context(), f.config))
		require.Equal(f, f.listETags("source"), f.listETags("copy"))
	})
}

// Equal ETags do not prove equal content.
func TestEachPutOfALargeObjectIsCopied(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		var putCount atomic.Int32
		defer f.start(func(client.ObjectInfo) { putCount.Add(1) })()
		for range 2 {
			time.Sleep(time.Second)
			f.put("video", bytes.NewReader(make([]byte, minLargeBytes)))
		}
		time.Sleep(time.Second)
		require.EqualValues(f, 2, putCount.Load())
	})
}
