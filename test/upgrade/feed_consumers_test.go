package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestUpgradeRollbackAndRaiseWithVersionsRulesAndFeed(t *testing.T) {
	t.Parallel()
	c := formCluster(t, protocol.ClusterVersion2)
	ctx, store := t.Context(), history.NewClientStore(c.NewClient(), workloadBucket)
	c.workload.UsesVersions = true
	require.NoError(t, c.workload.EnableExpiry(ctx, store))
	feed, err := c.workload.Recorder.EnableFeed(ctx, store, "")
	require.NoError(t, err)
	c.workload.waitForLastChange = func() {
		testcluster.WaitUntil(t, func() error { return c.workload.Recorder.CheckExpiry(ctx, store, "") })
		require.NoError(t, feed.ReadToEnd(ctx, store))
	}
	c.workload.startWorkers(c.workload.endpoints...)
	c.workload.waitForRequests()
	c.upgradeRollBackAndRaise(newFeedConsumers(c).resumeWithRelease)
}

func TestFeedConsumersOfTheSecondReleaseResumeAfterTheRaise(t *testing.T) {
	t.Parallel()
	c := formCluster(t, protocol.ClusterVersion1)
	f, gateway := newFeedConsumers(c), c.newS3Client(c.Gateways[0], c.Manifest.S3)
	require.NoError(t, gateway.PutBytes(t.Context(), watchedBucket, "key-0", []byte("key-0")))
	require.Equal(t, []string{"put key-0"}, f.runConsumers(c.previous))
	require.NoError(t, gateway.PutBytes(t.Context(), watchedBucket, "unread", nil))
	c.newCommand(c.previous).MustRun(t, "rm", watchedBucket+"/unread")
	f.runCount, f.pendingEvents = 1, []string{"put unread", "delete unread"}

	c.installOnAllNodes()
	c.waitForVolumes()
	c.newCommand(c.current).MustRun(t, "cluster-version", "raise", "--yes")
	c.waitUntilHealthy(c.current)
	f.resumeWithRelease(c.current)
}

const (
	watchedBucket  = "watched"
	mirroredBucket = "mirrored"
)

// feedConsumers are a mirror and a watch, whose files pass from one release to the other.
type feedConsumers struct {
	*mixedCluster
	store                 *client.Client
	statePath, cursorPath string
	runCount              int
	// pendingEvents precede those of the next run's writes. This release's watch repeats its last line.
	pendingEvents []string
}

func newFeedConsumers(c *mixedCluster) *feedConsumers {
	c.MustRun("bucket", "create", watchedBucket)
	c.MustRun("bucket", "create", mirroredBucket)
	c.MustRun("bucket", "feed", "enable", watchedBucket)
	directory := c.t.TempDir()
	return &feedConsumers{
		mixedCluster: c, store: c.NewClient(),
		statePath: filepath.Join(directory, "state"), cursorPath: filepath.Join(directory, "cursor"),
	}
}

// resumeWithRelease replaces the bucket's only key, and requires that both consumers of r see exactly that.
func (f *feedConsumers) resumeWithRelease(r release) {
	ctx, key := f.t.Context(), fmt.Sprint("key-", f.runCount)
	_, err := f.store.Put(ctx, watchedBucket, key, strings.NewReader(key), nil)
	require.NoError(f.t, err)
	expectedEvents := append(slices.Clone(f.pendingEvents), "put "+key)
	if previousKey := fmt.Sprint("key-", f.runCount-1); f.runCount > 0 {
		require.NoError(f.t, f.store.Delete(ctx, watchedBucket, previousKey, nil))
		expectedEvents = append(expectedEvents, "delete "+previousKey)
	}
	f.runCount++

	actualEvents := f.runConsumers(r)
	require.Equal(f.t, expectedEvents, actualEvents)
	if f.pendingEvents = nil; r.executable == f.current.executable {
		f.pendingEvents = actualEvents[len(actualEvents)-1:]
	}

	var contents []string
	for info, err := range f.store.ListAll(ctx, mirroredBucket, "") {
		require.NoError(f.t, err)
		object, err := f.store.Get(ctx, mirroredBucket, info.Key, nil)
		require.NoError(f.t, err)
		content, err := io.ReadAll(object)
		require.NoError(f.t, err)
		require.NoError(f.t, object.Close())
		contents = append(contents, string(content))
	}
	require.Equal(f.t, []string{key}, contents)
}

// runConsumers runs the watch and the mirror of r to the end of the feed, and returns what the watch has printed.
func (f *feedConsumers) runConsumers(r release) (events []string) {
	command := f.newCommand(r)
	for line := range strings.Lines(command.MustRun(f.t,
		"watch", watchedBucket, "--from", "oldest", "--once", "--json", "--cursor-file", f.cursorPath)) {
		var event struct{ Kind, Key string }
		require.NoError(f.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event.Kind+" "+event.Key)
	}
	command.MustRun(f.t,
		"mirror", watchedBucket, mirroredBucket, "--to-cluster", f.ManifestPath, "--state-file", f.statePath, "--once")
	return events
}
