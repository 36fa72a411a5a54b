package client_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const cellCount = 3

var smallCell = clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}

// runWithCells runs test with a client that is configured with only the first of cellCount cells.
func runWithCells(t *testing.T, test func(*testing.T, *fixture, *clustertest.Cells)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cells := clustertest.StartCells(t, cellCount, smallCell)
		store := newFixture(t, cells.Cells[0], clientHost, client.Config{CacheBytes: client.CacheDisabled})
		require.NoError(t, store.CreateBucket(t.Context(), bucket))
		test(t, store, cells)
	})
}

// findKeyInCell returns a key that starts with prefix, and that a new cluster stores in the cell with number.
func findKeyInCell(prefix string, number int) string {
	slots := slot.DivideEqually(number, cellCount)
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "-", index); slots.ContainsKey(bucket, key) {
			return key
		}
	}
}

func listOtherCells(cells *clustertest.Cells) (configs []client.CellConfig) {
	for index, further := range cells.Cells[1:] {
		configs = append(configs, client.CellConfig{Number: index + 1, Coordinators: further.CoordinatorAddresses})
	}
	return configs
}

func isolateCell(isolated *clustertest.Cluster) {
	for _, node := range slices.Concat(isolated.Coordinators, isolated.Volumes) {
		isolated.Fabric.Isolate(node.Name)
	}
}

func moveSlots(t *testing.T, source, destination *clustertest.Cluster, slots slot.Set) {
	sourceAdmin, destinationAdmin := source.NewOperator(), destination.NewOperator()
	defer sourceAdmin.Close()
	defer destinationAdmin.Close()
	assert.NoError(t, cell.Move(t.Context(), sourceAdmin, destinationAdmin, slots, cell.MoveOptions{}))
}

// listPages returns one line for each page of the objects, the versions and the uploads.
func (f *fixture) listPages(options client.ListOptions) (pages []string) {
	ctx := f.t.Context()
	for next, isTruncated := options, true; isTruncated; {
		page, err := f.List(ctx, bucket, &next)
		require.NoError(f.t, err)
		line := fmt.Sprint("objects", page.CommonPrefixes)
		for _, object := range page.Objects {
			line += fmt.Sprint(" ", object.Key, object.ETag)
		}
		pages, isTruncated, next.StartAfter = append(pages, line), page.IsTruncated, page.NextStartAfter
	}
	for next, isTruncated := (client.ListVersionsOptions{ListOptions: options}), true; isTruncated; {
		page, err := f.ListVersions(ctx, bucket, &next)
		require.NoError(f.t, err)
		line := fmt.Sprint("versions", page.CommonPrefixes)
		for _, version := range page.Versions {
			line += fmt.Sprint(" ", version.Key, version.ETag, version.IsLatest, version.VersionID == client.NullVersionID)
		}
		pages, isTruncated = append(pages, line), page.IsTruncated
		next.StartAfter, next.StartAfterVersionID = page.NextStartAfter, page.NextStartAfterVersionID
	}
	for next, isTruncated := (client.ListUploadsOptions{ListOptions: options}), true; isTruncated; {
		page, err := f.ListUploads(ctx, bucket, &next)
		require.NoError(f.t, err)
		line := fmt.Sprint("uploads", page.CommonPrefixes)
		for _, upload := range page.Uploads {
			line += " " + upload.Key
		}
		pages, isTruncated = append(pages, line), page.IsTruncated
		next.StartAfter, next.StartAfterID = page.NextStartAfter, page.NextStartAfterID
	}
	return pages
}

func (f *fixture) writeRandomHistory() {
	ctx, random := f.t.Context(), rand.New(rand.NewPCG(1, 2))
	for _, versioning := range []client.Versioning{
		client.VersioningEnabled, client.VersioningSuspended, client.VersioningEnabled,
	} {
		require.NoError(f.t, f.SetVersioning(ctx, bucket, versioning))
		for index := range 60 {
			key := fmt.Sprintf("%c%s%d", 'a'+random.IntN(5), []string{"/", "-", "/x/"}[random.IntN(3)], random.IntN(3))
			if index%4 == 0 {
				key = "busy" // One cell has far more than its share of a page.
			}
			switch random.IntN(5) {
			case 0:
				require.NoError(f.t, f.Delete(ctx, bucket, key, nil))
			case 1:
				_, err := f.CreateUpload(ctx, bucket, key, nil)
				require.NoError(f.t, err)
			default:
				f.putContent(key, generateContent(random.IntN(50)))
			}
		}
	}
}

func TestCellsListThePagesOfOneCluster(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, _ *clustertest.Cells) {
		reference := newFixture(t, clustertest.StartForTest(t, smallCell), clientHost, client.Config{})
		require.NoError(t, reference.CreateBucket(t.Context(), bucket))
		store.writeRandomHistory()
		reference.writeRandomHistory()
		for _, limit := range []int{1, 2, 3, 7, 30, 0} {
			for _, options := range []client.ListOptions{{}, {Delimiter: "/"}, {Prefix: "b/", Delimiter: "/"}} {
				options.Limit = limit
				require.Equal(t, reference.listPages(options), store.listPages(options), "%+v", options)
			}
		}
		expected, err := reference.ListBuckets(t.Context())
		require.NoError(t, err)
		actual, err := store.ListBuckets(t.Context())
		require.NoError(t, err)
		actual[0].Created = expected[0].Created
		require.Equal(t, expected, actual)
	})
}

func TestNewClientFindsTheOwnerOfEveryCall(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		ctx, key := t.Context(), findKeyInCell("photo", 2)
		// Each call is the first of its client, which knows only a cell that is neither the owner nor the home cell.
		connect := func() *fixture { return newFixture(t, cells.Cells[1], "other-client", client.Config{}) }
		connect().putContent(key, generateContent(100))
		connect().requireContent(key, generateContent(100))
		connect().putContent(key, generateContent(videoBytes))
		_, err := connect().Copy(client.WithIdempotencyToken(ctx, "copy"), bucket, findKeyInCell("copy", 0),
			client.CopySource{Bucket: bucket, Key: key}, nil)
		require.NoError(t, err)
		store.requireContent(findKeyInCell("copy", 0), generateContent(videoBytes))

		upload, err := connect().CreateUpload(ctx, bucket, key, nil)
		require.NoError(t, err)
		part, err := connect().PutPart(ctx, upload, 1, strings.NewReader("part"), nil)
		require.NoError(t, err)
		_, err = connect().CompleteUpload(ctx, upload, []client.Part{part}, nil)
		require.NoError(t, err)
		store.requireContent(key, []byte("part"))

		page, err := connect().List(ctx, bucket, nil)
		require.NoError(t, err)
		require.Len(t, page.Objects, 2)
		require.NoError(t, connect().WaitForPendingPuts(ctx, bucket, ""))
		deleteContext := client.WithIdempotencyToken(ctx, "delete")
		require.NoError(t, connect().Delete(deleteContext, bucket, key, nil))
		hasResult, err := connect().HasDeleteResult(deleteContext, bucket, key, nil)
		require.NoError(t, err)
		require.True(t, hasResult)
		require.NoError(t, connect().CreateBucket(ctx, "albums"))
	})
}

func TestRunningClientServesAnAddedCell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cells := clustertest.StartSeparateCells(t, 2, smallCell)
		// The configuration names the cell before it is added. It then owns all slots of a cluster of its own.
		early := newFixture(t, cells.Cells[0], "early-client", client.Config{OtherCells: listOtherCells(cells)})
		store := newFixture(t, cells.Cells[0], clientHost, client.Config{})
		require.NoError(t, early.CreateBucket(t.Context(), bucket))
		keys := []string{findKeyInCell("photo", 0), findKeyInCell("photo", 2)}
		for _, key := range keys {
			early.putContent(key, []byte(key))
			store.requireContent(key, []byte(key))
		}

		require.NoError(t, cells.AddCell(t, 1))
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(1, 2))
		for _, stale := range []*fixture{store, early} {
			page, err := stale.List(t.Context(), bucket, nil)
			require.NoError(t, err)
			require.Len(t, page.Objects, len(keys))
		}
		cells.Cells[0].KillNodes()
		store.requireContent(keys[1], []byte(keys[1]))
		early.putContent(keys[1], nil)
	})
}

func TestCellOfAnotherClusterIsNotUsed(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		// The cells 3 and 4 become cells 0 and 1 of another cluster, which has no bucket.
		foreignHome, foreign := cells.StartSeparateCell(t), cells.StartSeparateCell(t)
		config := cells.NewReconcileConfig(3, 4)
		added := config.Cells[1]
		config.Cells, added.Number = config.Cells[:1], 1
		config.Cells[0].Number = 0
		_, err := reconcile.AddCell(t.Context(), config, added)
		require.NoError(t, err)
		require.NoError(t, reconcile.DivideSlots(t.Context(), config))
		foreignHome.KillNodes()

		key := findKeyInCell("photo", 1)
		store.putContent(key, []byte("content"))
		// The first seed answers last.
		cells.Fabric.SetDelay(cells.Cells[0].Coordinators[0].Name, "other-client", 20*time.Millisecond)
		misconfigured := store.connect(client.Config{
			OtherCells: []client.CellConfig{{Number: 1, Coordinators: foreign.CoordinatorAddresses}},
		})
		page, err := misconfigured.List(t.Context(), bucket, nil)
		require.NoError(t, err)
		require.Len(t, page.Objects, 1)
		misconfigured.requireContent(key, []byte("content"))
	})
}

func TestRequestsWaitForAMoveAndKeepTheirOutcome(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		key, ctx := findKeyInCell("photo", 0), client.WithIdempotencyToken(t.Context(), "token")
		first, err := store.Put(ctx, bucket, key, strings.NewReader("first"), nil)
		require.NoError(t, err)
		idle := store.connect(client.Config{})
		idle.requireContent(key, []byte("first"))

		var mover sync.WaitGroup
		isMoved := make(chan struct{})
		mover.Go(func() {
			defer close(isMoved)
			moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(0, cellCount))
		})
		defer mover.Wait()
		for size, isDone := 1, false; !isDone; size++ {
			select {
			case <-isMoved:
				isDone = true
			case <-time.After(5 * time.Millisecond):
			}
			store.putContent(key, generateContent(size))
			store.requireContent(key, generateContent(size))
			page, err := store.List(t.Context(), bucket, nil)
			require.NoError(t, err)
			require.Len(t, page.Objects, 1)
		}
		store.putContent(key, []byte("last"))
		repeated, err := idle.Put(ctx, bucket, key, strings.NewReader("first"), nil)
		require.NoError(t, err)
		require.Equal(t, first.Version, repeated.Version)
		store.requireContent(key, []byte("last"))
	})
}

func TestPartInProgressFailsAtAMoveAndCanBeRepeated(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		ctx, content := client.WithIdempotencyToken(t.Context(), "token"), generateContent(2*videoBytes)
		upload, err := store.CreateUpload(ctx, bucket, findKeyInCell("video", 0), nil)
		require.NoError(t, err)
		_, err = store.PutPart(ctx, upload, 1, interruptBody(content, func() {
			moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(0, cellCount))
		}), nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		part, err := store.PutPart(ctx, upload, 1, bytes.NewReader(content), nil)
		require.NoError(t, err)
		_, err = store.CompleteUpload(ctx, upload, []client.Part{part}, nil)
		require.NoError(t, err)
		store.requireContent(upload.Key, content)
	})
}

func TestOutageOfACellDelaysNoRequestOfAnother(t *testing.T) {
	const photoBytes = 100 << 10
	outages := map[string]func(*clustertest.Cluster){
		"all nodes": isolateCell,
		"volumes": func(failed *clustertest.Cluster) {
			for _, volume := range failed.Volumes {
				failed.Fabric.Block(volume.Name, "other-client")
			}
		},
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
				// The requests that wait for the failed cell would fill these buffers several times.
				store = store.connect(client.Config{BufferBytes: 4 << 20, CacheBytes: client.CacheDisabled})
				content, failedKey, key := generateContent(photoBytes), findKeyInCell("photo", 0), findKeyInCell("photo", 1)
				store.putContent(failedKey, content)
				startOutage(cells.Cells[0])
				var requests sync.WaitGroup
				defer requests.Wait()
				for index := range 400 {
					requests.Go(func() {
						_, err := store.Put(t.Context(), bucket, findKeyInCell(fmt.Sprint(index), 0), bytes.NewReader(content), nil)
						assert.Error(t, err)
					})
					requests.Go(func() {
						_, err := store.readContent(failedKey, nil)
						assert.ErrorIs(t, err, client.ErrUnavailable)
					})
					if time.Sleep(10 * time.Millisecond); index%10 == 0 {
						require.Less(t, measureDuration(func() { store.putContent(key, content) }), 100*time.Millisecond)
						require.Less(t, measureDuration(func() { store.requireContent(key, content) }), 25*time.Millisecond)
					}
				}
			})
		})
	}
}

func TestClientStartsWhileTheHomeCellIsDown(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		isolateCell(cells.Cells[0])
		store = store.connect(client.Config{OtherCells: listOtherCells(cells)})
		require.Less(t, measureDuration(func() {
			for number := 1; number < cellCount; number++ {
				store.putContent(findKeyInCell("photo", number), []byte("content"))
			}
			_, err := store.ListAccessKeys(t.Context())
			require.NoError(t, err)
		}), time.Second)
		require.Less(t, measureDuration(func() {
			_, err := store.List(t.Context(), bucket, nil)
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "cell 0")
		}), protocol.RefusalDeadline)
	})
}

func TestRevocationInOneCellStopsTheKey(t *testing.T) {
	runWithCells(t, func(t *testing.T, server *fixture, cells *clustertest.Cells) {
		const maxAge = 5 * time.Second
		ctx, mirror := t.Context(), server.NewAccessKeyMirror()
		defer mirror.GuardCells(maxAge)()
		key, err := server.CreateAccessKey(ctx, "leaked", nil)
		require.NoError(t, err)
		countKeys := func() int {
			keys, err := mirror.List(ctx)
			require.NoError(t, err)
			return len(keys)
		}
		require.Equal(t, 1, countKeys())

		// Only cell 2 gets the revocation, and the server does not reach that cell at first.
		revoker := server.connect(client.Config{OtherCells: listOtherCells(cells)})
		revoking := cells.Cells[2].Coordinators[0].Name
		for _, other := range cells.Cells[:2] {
			cells.Fabric.Block("other-client", other.Coordinators[0].Name)
			cells.Fabric.Block(other.Coordinators[0].Name, revoking)
			cells.Fabric.Block(revoking, other.Coordinators[0].Name)
		}
		cells.Fabric.Block(clientHost, revoking)
		err = revoker.RevokeAccessKey(ctx, key.ID)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorContains(t, err, "revoked in 1 of 3 cells")
		time.Sleep(maxAge)
		require.Less(t, measureDuration(func() { require.Equal(t, 1, countKeys()) }), 100*time.Millisecond)

		// The server sends nothing to that cell until it has seen the revocation.
		cells.Fabric.Unblock(clientHost, revoking)
		_, err = server.Head(ctx, bucket, findKeyInCell("photo", 2))
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Zero(t, countKeys())
		server.requireAbsent(findKeyInCell("photo", 2))

		cells.Fabric.Block(clientHost, revoking)
		require.Zero(t, countKeys())
		cells.Fabric.Heal()
		require.NoError(t, revoker.RevokeAccessKey(ctx, key.ID))
		require.ErrorIs(t, revoker.RevokeAccessKey(ctx, "ZKUNKNOWN"), client.ErrAccessKeyNotFound)
	})
}

func TestConfiguredCellThatIsLostDelaysNoCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cells := clustertest.StartJoinedCells(t, cellCount, smallCell)
		require.NoError(t, newFixture(t, cells.Cells[0], clientHost, client.Config{}).CreateBucket(t.Context(), bucket))
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.NewFullSet())
		isolateCell(cells.Cells[0])
		_, err := reconcile.Run(t.Context(), cells.NewReconcileConfig(1), reconcile.Options{LostCells: []uint32{0}})
		require.NoError(t, err)
		connect := func() *fixture {
			return newFixture(t, cells.Cells[0], "other-client", client.Config{OtherCells: listOtherCells(cells)})
		}
		require.Less(t, measureDuration(func() {
			_, err := connect().List(t.Context(), bucket, nil)
			require.NoError(t, err)
			_, err = connect().GetLifecycle(t.Context(), bucket)
			require.NoError(t, err)
			require.NoError(t, connect().CreateBucket(t.Context(), "albums"))
		}), 2*time.Second)
	})
}

func TestGetLeavesAFormerOwnerThatIsDown(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		key := findKeyInCell("photo", 0)
		store.putContent(key, []byte("content"))
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(0, cellCount))
		isolateCell(cells.Cells[0])
		time.AfterFunc(time.Second, func() { store.requireAbsent(findKeyInCell("other", 1)) })
		store.requireContent(key, []byte("content"))
	})
}

func TestIdleClientDoesNotWaitForARetiredCell(t *testing.T) {
	runWithCells(t, func(t *testing.T, store *fixture, cells *clustertest.Cells) {
		key := findKeyInCell("photo", 0)
		store.putContent(key, []byte("content"))
		moveSlots(t, cells.Cells[0], cells.Cells[1], slot.DivideEqually(0, cellCount))
		time.Sleep(1100 * time.Millisecond)
		isolateCell(cells.Cells[0])
		startTime := time.Now()
		store.requireContent(key, []byte("content"))
		store.putContent(key, []byte("later"))
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}

func TestEmptiedFirstCellDoesNotAnswerForTheOthers(t *testing.T) {
	runWithCells(t, func(t *testing.T, running *fixture, cells *clustertest.Cells) {
		key, lostKey := findKeyInCell("photo", 1), findKeyInCell("photo", 0)
		running.putContent(key, []byte("content"))
		running.putContent(lostKey, []byte("content"))
		emptied := cells.Cells[0]
		emptied.KillNodes()
		for _, node := range slices.Concat(emptied.Coordinators, emptied.Volumes) {
			node.FS = disktest.New()
		}
		// The cluster forms only while no other cell reaches its coordinators.
		for _, other := range cells.Cells[1:] {
			for _, source := range other.Coordinators {
				for _, target := range emptied.Coordinators {
					cells.Fabric.Block(source.Name, target.Name)
				}
			}
		}
		require.NoError(t, emptied.RestartNodes())

		for _, store := range []*fixture{running, running.connect(client.Config{OtherCells: listOtherCells(cells)})} {
			store.requireContent(key, []byte("content"))
			_, err := store.Head(t.Context(), bucket, lostKey)
			require.ErrorIs(t, err, client.ErrUnavailable)
			_, err = store.ListBuckets(t.Context())
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}
