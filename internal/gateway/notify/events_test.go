package notify

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
)

func TestEachChangeHasTheTypeOfItsCause(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.startGateway("gateway")
		ctx := t.Context()
		expireAll := func(rule client.LifecycleRule) {
			require.NoError(t, f.store.SetLifecycle(ctx, bucket, rule))
			time.Sleep(time.Minute)
			require.NoError(t, f.store.SetLifecycle(ctx, bucket))
		}
		f.putText("plain", "text")
		require.NoError(t, f.store.SetTags(ctx, bucket, "plain", map[string]string{"kind": "story"}))
		require.NoError(t, f.store.SetTags(ctx, bucket, "plain", nil))
		require.NoError(t, f.store.Delete(ctx, bucket, "absent", nil))
		expireAll(client.LifecycleRule{ExpireAfter: time.Second})

		require.NoError(t, f.store.SetVersioning(ctx, bucket, client.VersioningEnabled))
		f.putText("key", "first")
		second := f.putText("key", "second")
		// The first version becomes current again, which is no creation.
		require.NoError(t, f.store.Delete(ctx, bucket, "key", &client.DeleteOptions{VersionID: second.VersionID}))
		expireAll(client.LifecycleRule{ExpireAfter: time.Second})
		expireAll(client.LifecycleRule{ExpireNoncurrentAfter: time.Second, RemoveDeleteMarkers: true})
		require.NoError(t, f.store.Delete(ctx, bucket, "key", nil))

		time.Sleep(deliveryTime)
		require.Equal(t, []string{
			"ObjectCreated:Put plain", "ObjectTagging:Put plain", "ObjectTagging:Delete plain",
			"LifecycleExpiration:Delete plain",
			"ObjectCreated:Put key", "ObjectCreated:Put key", "ObjectRemoved:Delete key",
			"LifecycleExpiration:DeleteMarkerCreated key", "LifecycleExpiration:Delete key", "LifecycleExpiration:Delete key",
			"ObjectRemoved:DeleteMarkerCreated key",
		}, f.a.ListEvents())
		require.EqualValues(t, second.VersionID, f.a.ListRecords()[6].S3.Object.VersionID)
	})
}

func TestRulesAtTheTimeOfAChangeDecideOnItsEvent(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		putBoth := func(name string) { f.putKeys("old/"+name, 1); f.putKeys("new/"+name, 1) }
		f.setRules(newRule("a", "old/", allEvents...), newRule("b", "", allEvents...))
		putBoth("x")
		f.setRules(newRule("a", "new/", allEvents...))
		putBoth("y")
		f.setRules(newRule("a", "new/", "s3:ObjectRemoved:*"), newRule("b", "old/", allEvents...))
		putBoth("z")

		f.startGateway("gateway")
		time.Sleep(deliveryTime)
		require.Equal(t, []string{"ObjectCreated:Put old/x0", "ObjectCreated:Put new/y0"}, f.a.ListEvents())
		require.Equal(t, []string{"ObjectCreated:Put old/z0"}, f.b.ListEvents(), "the removal has kept a backlog")
	})
}

func TestSequencersRiseAcrossANewFeedANewCellAndMoves(t *testing.T) {
	runWithCluster(t, 2, 1, func(t *testing.T, f *fixture) {
		f.startGateway("gateway")
		var expected []string
		putVersions := func(count int) {
			for range count {
				expected = append(expected, f.putText("key", strings.Repeat("x", len(expected))).ETag)
			}
			time.Sleep(2 * time.Second)
		}
		putVersions(3)
		f.setRules()
		_, err := f.store.GetFeed(t.Context(), bucket)
		require.ErrorIs(t, err, client.ErrFeedNotFound)
		f.setRules(newRule("a", "", allEvents...))
		putVersions(3)

		require.NoError(t, f.cells.AddCell(t, 1))
		putVersions(1)
		other := f.cells.Cells[1].NewOperator()
		defer other.Close()
		f.a.SetInterceptor(answerWith(http.StatusBadGateway))
		putVersions(1)
		require.NoError(t, cell.Move(t.Context(), f.admin, other, slot.NewFullSet(), cell.MoveOptions{}))
		putVersions(1)
		f.a.SetInterceptor(nil)
		time.Sleep(deliveryTime)
		require.Equal(t, expected, f.a.ListETags("key"))
		require.Len(t, f.a.ListEvents(), len(expected))
	})
}

func TestDiscardedEventsAreReportedOnlyToTheirTarget(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.setRules(newRule("a", "", allEvents...), newRule("b", "rare/", allEvents...))
		require.NoError(t, f.store.EnableFeed(t.Context(), bucket, &client.FeedOptions{MaxBytes: 64 << 10}))
		prefix, startTime := strings.Repeat("k", 900), time.Now()
		expected := f.putKeys(prefix+"a", 20)
		require.NotContains(t, f.getWarnings(), "notifications")
		expected = append(expected, f.putKeys(prefix+"b", 20)...)
		require.Contains(t, f.getWarnings(), "to target a have used 6")
		expected = append(expected, f.putKeys(prefix+"c", 60)...)
		time.Sleep(time.Minute)
		require.Contains(t, f.getWarnings(), "to target a have lost events")
		require.Contains(t, f.getWarnings(), "no gateway is delivering them")

		// The record is repeated until the target has it.
		f.a.SetInterceptor(answerWith(http.StatusInternalServerError))
		f.startGateway("gateway")
		time.Sleep(deliveryTime)
		require.Contains(t, f.getWarnings(), "the target answered 500")
		f.a.SetInterceptor(nil)
		time.Sleep(deliveryTime)
		loss := f.a.ListRecords()[0].EventsLost
		require.Equal(t, slices.Concat([]string{"zalstore:EventsLost FeedLimit"}, expected[loss.Count:]), f.a.ListEvents())
		require.WithinDuration(t, startTime, loss.From, 10*time.Millisecond)
		require.WithinRange(t, loss.Until, loss.From, f.a.ListRecords()[1].EventTime)
		require.Empty(t, f.b.ListEvents())
		require.NotContains(t, f.getWarnings(), "notifications")
	})
}

func TestEventsThatAreDiscardedDuringARequestAreReported(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.EnableFeed(t.Context(), bucket, &client.FeedOptions{MaxBytes: 64 << 10}))
		f.startGateway("gateway")
		release := make(chan struct{})
		f.a.SetInterceptor(func(*http.Request, []webhooktest.Record) int {
			<-release
			return http.StatusOK
		})
		first := f.putKeys("first", 1)
		time.Sleep(3 * time.Second)
		expected := f.putKeys(strings.Repeat("k", 900), 100)
		close(release)
		time.Sleep(deliveryTime)
		lostCount := f.a.ListRecords()[1].EventsLost.Count - len(first)
		require.Equal(t, slices.Concat(first, []string{"zalstore:EventsLost FeedLimit"}, expected[lostCount:]),
			f.a.ListEvents())
	})
}

func TestDismissedRollbackIsReportedAndKeepsSequencersRising(t *testing.T) {
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.startGateway("gateway")
		cluster := f.cells.Cells[0]
		time.Sleep(deliveryTime)
		var disks []*disktest.FS
		for _, node := range slices.Concat(cluster.Volumes, cluster.Coordinators) {
			disks = append(disks, node.FS.(*disktest.FS).Clone())
		}
		expected := []string{f.putText("key", "first").ETag, f.putText("key", "second").ETag}
		time.Sleep(deliveryTime)

		cluster.KillNodes()
		cluster.Coordinators[0].FS = disks[len(cluster.Volumes)]
		cluster.Coordinators[0].Start()
		for index, node := range cluster.Volumes {
			path := node.FS.PathJoin(node.DataDirectory, "witness")
			require.NoError(t, vfs.CopyAcrossFS(disks[index], path, node.FS, path))
			node.Start()
		}
		time.Sleep(deliveryTime)
		f.connectClients()
		require.NoError(t, f.admin.DismissVolumes(t.Context(), f.getReport().ListAheadVolumes()))
		require.NoError(t, cluster.WaitUntilWritable(len(cluster.Volumes)))
		expected = append(expected, f.putText("key", "third").ETag)
		time.Sleep(deliveryTime)
		require.Contains(t, f.a.ListEvents(), "zalstore:EventsLost Restore")
		require.Equal(t, expected, f.a.ListETags("key"))
	})
}
