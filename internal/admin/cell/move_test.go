package cell_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// writeEveryKindOfVersion passes the bucket through all states of versioning.
func (f *fixture) writeEveryKindOfVersion() {
	ctx := f.t.Context()
	f.overwriteKeys(0)
	for index, versioning := range []client.Versioning{
		client.VersioningEnabled, client.VersioningSuspended, client.VersioningEnabled,
	} {
		time.Sleep(300 * time.Millisecond)
		require.NoError(f.t, f.SetVersioning(ctx, bucket, versioning))
		f.overwriteKeys(index + 1)
	}
	f.putContent("large", protocol.MaxChunkBytes+1)
	f.putContent("promoted", 1)
	require.NoError(
		f.t, f.Delete(ctx, bucket, "promoted", &client.DeleteOptions{VersionID: f.putContent("promoted", 2).VersionID}),
	)
}

func (f *fixture) overwriteKeys(round int) {
	ctx := f.t.Context()
	f.putContent("photo", 100_000+round)
	f.putContent("empty", 0)
	f.putContent(fmt.Sprint("once\x00", round), 10+round)
	f.putContent("deleted", 20)
	require.NoError(f.t, f.Delete(ctx, bucket, "deleted", nil))
	require.NoError(f.t, f.SetTags(ctx, bucket, "photo", map[string]string{"round": fmt.Sprint(round)}))
	upload := f.createUpload("multipart")
	_, err := f.CompleteUpload(ctx, upload, []client.Part{f.putPart(upload, 3, 1000+round)}, nil)
	require.NoError(f.t, err)
}

func TestMoveKeepsVersionsUploadsAndOutcomes(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		for range 2 { // The source's term exceeds the destination's.
			require.NoError(t, f.source.TransferLeadership(t.Context(), ""))
			time.Sleep(2 * time.Second)
		}
		f.writeEveryKindOfVersion()
		open := f.createUpload("open")
		firstPart := f.putPart(open, 1, client.MinPartBytes)
		putWithToken := func() (client.ObjectInfo, error) {
			return f.Put(client.WithIdempotencyToken(t.Context(), "token"), bucket, "retried", bytes.NewReader([]byte("a")), nil)
		}
		firstResult, err := putWithToken()
		require.NoError(t, err)
		require.NoError(t, f.Delete(t.Context(), bucket, "retried", nil))
		expected := f.readAllVersions()

		require.NoError(t, f.moveAllSlots(cell.MoveOptions{}))
		require.NoError(t, f.moveAllSlots(cell.MoveOptions{}), "a repetition of a finished move")
		for _, node := range f.cells.Cells[0].Volumes[:3] { // No read may depend on the source's copy.
			node.Kill()
		}
		require.Equal(t, expected, f.readAllVersions())
		retryResult, err := putWithToken()
		require.NoError(t, err)
		require.Equal(t, firstResult.VersionID, retryResult.VersionID)
		_, err = f.Head(t.Context(), bucket, "retried")
		require.ErrorIs(t, err, client.ErrKeyNotFound)

		_, err = f.CompleteUpload(t.Context(), open, []client.Part{firstPart, f.putPart(open, 2, 7)}, nil)
		require.NoError(t, err)
		require.True(
			t, bytes.Equal(slices.Concat(generateContent(client.MinPartBytes), generateContent(7)), f.readContent("open", "")),
		)
		for _, key := range []string{"photo", "empty", "deleted", "multipart"} {
			id := f.putContent(key, 5).VersionID
			require.Equal(t, generateContent(5), f.readContent(key, id))
		}

		// The restarts make the volumes resolve their replicas, and the lost disk makes repair copy them.
		expected = f.readAllVersions()
		destination := f.cells.Cells[1]
		destination.KillNodes()
		require.NoError(t, destination.RestartNodes())
		require.NoError(t, f.destination.SetDraining(t.Context(), 1, true))
		time.Sleep(30 * time.Second)
		require.Equal(t, expected, f.readAllVersions())
		f.checkCell(f.destination)
	})
}

func TestMoveFollowsConcurrentChanges(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		for index := range 12 {
			f.putContent(fmt.Sprint("filler", index), 1<<20)
		}
		aborted, completed, replaced := f.createUpload("aborted"), f.createUpload("completed"), f.createUpload("replaced")
		f.putPart(aborted, 1, 10)
		f.putPart(completed, 1, 11)
		f.putPart(completed, 2, 12)
		replacedParts := []client.Part{f.putPart(replaced, 1, 13)}
		firstCompletion, err := f.CompleteUpload(t.Context(), replaced, replacedParts, nil)
		require.NoError(t, err)
		f.writeEveryKindOfVersion()

		f.blockLeaders()
		var progress []cell.Progress
		var move sync.WaitGroup
		move.Go(func() {
			assert.NoError(t, f.moveAllSlots(cell.MoveOptions{
				BytesPerSecond: 2 << 20, OnProgress: func(p cell.Progress) { progress = append(progress, p) },
			}))
		})
		f.waitForScan()
		require.NoError(t, f.AbortUpload(t.Context(), aborted))
		_, err = f.CompleteUpload(t.Context(), completed, []client.Part{f.putPart(completed, 1, 14)}, nil)
		require.NoError(t, err)
		for index, version := range f.readAllVersions() {
			if listed := version.Listed; index%2 == 0 && listed.Key != "completed" || listed.Key == "replaced" {
				require.NoError(t, f.Delete(t.Context(), bucket, listed.Key, &client.DeleteOptions{VersionID: listed.VersionID}))
			}
		}
		f.overwriteKeys(4)
		expected := f.readAllVersions()
		f.cells.Fabric.Heal()
		move.Wait()

		require.Equal(t, expected, f.readAllVersions())
		uploads, err := f.ListUploads(t.Context(), bucket, nil)
		require.NoError(t, err)
		require.Empty(t, uploads.Uploads)
		repeatedCompletion, err := f.CompleteUpload(t.Context(), replaced, replacedParts, nil)
		require.NoError(t, err)
		require.Equal(t, firstCompletion.ETag, repeatedCompletion.ETag)
		require.True(t, progress[0].HasTotals)
		require.Positive(t, progress[0].RemainingTime)
		require.LessOrEqual(t, progress[len(progress)-1].BytesPerSecond, float64(3<<20))
		time.Sleep(3 * deletionGrace)
		result := f.checkCell(f.destination)
		require.Equal(t, result.ChunkCount*protocol.ReplicaCount, result.StoredReplicaCount)
	})
}

func TestCancelledMoveErasesItsCopyAndCanBeRepeated(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		f.writeEveryKindOfVersion()
		f.putPart(f.createUpload("open"), 1, 10)
		f.putContent("second-large", protocol.MaxChunkBytes+2)
		expected := f.readAllVersions()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		require.Error(
			t, cell.Move(ctx, f.source, f.destination, slot.NewFullSet(), cell.MoveOptions{BytesPerSecond: 1 << 20}),
		)
		require.Positive(t, f.countReplicas(1))

		// The destination learns from the source that the move has ended.
		cancelled, err := cell.CancelMove(t.Context(), f.source, 0)
		require.NoError(t, err)
		require.True(t, cancelled.IsSource())
		time.Sleep(3 * deletionGrace)
		state := f.getState(f.destination)
		require.Nil(t, state.Move)
		require.Equal(t, protocol.SlotPhase_SLOT_ABSENT, state.SlotTable.FindRange(0).GetPhase())
		require.Zero(t, f.countReplicas(1))

		require.NoError(t, f.moveAllSlots(cell.MoveOptions{}))
		require.Equal(t, expected, f.readAllVersions())
		f.checkCell(f.destination)
	})
}

// countReplicas returns the number of replicas on the disks of a cell.
func (f *fixture) countReplicas(cellNumber int) (count uint64) {
	admin := f.cells.Cells[cellNumber].NewOperator()
	defer admin.Close()
	status, err := admin.GetLeaderStatus(f.t.Context())
	require.NoError(f.t, err)
	for _, volume := range status.Volumes {
		count += volume.Heartbeat.GetReplicaCount()
	}
	return count
}

func TestMoveNamesLostKeysAndSkipsNone(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		f.putContent("intact", 10)
		lost := f.putContent("lost", 10)
		for _, volume := range f.cells.Cells[0].Volumes {
			require.NoError(t, f.cells.Cells[0].LoseReplicas(volume.Address, protocol.TransactionID(lost.Version)))
		}
		var lostContent *cell.LostContentError
		require.ErrorAs(t, f.moveAllSlots(cell.MoveOptions{}), &lostContent)
		require.Equal(t, []string{`"photos/lost"`}, lostContent.Keys)
		require.Equal(t, protocol.SlotPhase_SLOT_EXPORTING, f.getState(f.source).Move.GetPhase())

		require.NoError(t, f.Delete(t.Context(), bucket, "lost", nil))
		require.NoError(t, f.moveAllSlots(cell.MoveOptions{}))
		require.Equal(t, generateContent(10), f.readContent("intact", ""))
	})
}

func TestMoveImportsStripesAsReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config := newClusterConfig()
		config.VolumeCount = 8
		f := newFixture(t, clustertest.StartJoinedCells(t, 2, config))
		require.NoError(t, f.CreateBucket(t.Context(), bucket))
		f.putContent("photo", 400_000)
		f.putContent("large", protocol.MaxChunkBytes+100_000)
		require.NoError(t, f.cells.Cells[0].SetTransitionRule(t.Context(), bucket))
		waitForStripes := func(owner *operator.Client) {
			for _, key := range []string{"photo", "large"} {
				request := &protocol.LookupRequest{Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion}
				require.Eventually(t, func() bool {
					response, _ := owner.Router.LookUp(t.Context(), request)
					return response.GetObject().GetIsStriped()
				}, time.Minute, time.Second, key)
			}
		}
		waitForStripes(f.source)
		converted := f.readAllVersions()
		f.cells.Cells[0].Volumes[0].Kill()

		require.NoError(t, f.moveAllSlots(cell.MoveOptions{}))
		waitForStripes(f.destination) // The destination applies the rule once it owns the slots.
		require.Equal(t, converted, f.readAllVersions())
		f.checkCell(f.destination)
	})
}

func TestMoveScansAgainAfterALateImport(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		f.putContent("deleted", 0)
		item := &protocol.MoveItem{Bucket: bucket, Key: "deleted"}
		page, err := routing.CallAny(t.Context(), f.source.Router, protocol.MethodReadItems,
			&protocol.ReadItemsRequest{Items: []*protocol.MoveItem{item}})
		require.NoError(t, err)
		require.NoError(t, f.Delete(t.Context(), bucket, "deleted", nil))
		f.blockLeaders()
		var move sync.WaitGroup
		move.Go(func() { assert.NoError(t, f.moveAllSlots(cell.MoveOptions{})) })
		f.waitForScan()
		_, err = routing.CallLeader(t.Context(), f.destination.Router, protocol.MethodImportRows, &protocol.ImportCommand{
			MoveId: f.getState(f.destination).Move.MoveId, Item: item,
			Change: &protocol.ImportCommand_PutVersion{PutVersion: page.Rows[0].Versions[0].Row},
		})
		require.NoError(t, err)
		f.cells.Fabric.Heal()
		move.Wait()
		require.Empty(t, f.readAllVersions())
		require.Greater(t, f.getState(f.destination).SlotTable.FindRange(0).Epoch, uint64(3), "no seal has failed")
	})
}

func TestNoSlotIsReleasedWithoutTheMarksOfTwoVolumes(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		volumes := f.cells.Cells[1].Volumes[1:]
		f.blockLeaders()
		var move sync.WaitGroup
		move.Go(func() { assert.NoError(t, f.moveAllSlots(cell.MoveOptions{})) })
		f.waitForScan()
		for _, volume := range volumes {
			volume.Kill()
		}
		f.cells.Fabric.Heal()
		time.Sleep(15 * time.Second)
		export := f.getState(f.source).Move
		require.True(t, export.IsSource())
		require.NotNil(t, export.Offer)
		f.putContent("during", 10)
		require.NoError(t, f.cells.Cells[1].RestartNodes())
		move.Wait()
		require.Equal(t, generateContent(10), f.readContent("during", ""))
	})
}

func TestPlanMoves(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		for index := range 8 {
			f.putContent(fmt.Sprint(index), 1000)
		}
		cells := operator.CellList{{Number: 0, Client: f.source}, {Number: 1, Client: f.destination}}
		half, quarter := slot.NewRange(0, 2047), slot.NewRange(0, 1023)
		plan, err := cell.PlanMoves(t.Context(), cells, cells[1], half)
		require.NoError(t, err)
		require.Equal(t, []cell.PlannedMove{
			{Source: cells[0], Destination: cells[1], Slots: half, To: 1, VersionCount: 4, ContentBytes: 4000},
		}, plan)

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		f.blockLeaders()
		require.Error(t, cell.Move(ctx, f.source, f.destination, quarter, cell.MoveOptions{}))
		time.Sleep(time.Second) // An attempt at the hand-over outlives the command.
		f.cells.Fabric.Heal()
		plan, err = cell.PlanMoves(t.Context(), cells, cells[1], half)
		require.NoError(t, err)
		require.Len(t, plan, 2)
		require.True(t, plan[0].IsResumed)
		require.Equal(t, []slot.Set{quarter, half.Subtract(quarter)}, []slot.Set{plan[0].Slots, plan[1].Slots})
		_, err = cell.PlanMoves(t.Context(), cells, cells[1], slot.NewRange(4000, 4095))
		require.ErrorContains(t, err, "cell 1 is moving the slots 0-1023 with cell 0")

		cancelled, err := cell.CancelMoves(t.Context(), cells, cells[1:])
		require.NoError(t, err)
		require.Equal(t, []cell.CancelledMove{{Slots: quarter, To: 1}}, cancelled)
		time.Sleep(2 * time.Second)
		require.NoError(t, cell.Move(t.Context(), f.source, f.destination, half, cell.MoveOptions{}))
		plan, err = cell.PlanMoves(t.Context(), cells, cells[1], quarter)
		require.NoError(t, err)
		require.Empty(t, plan)
		_, err = cell.PlanMoves(t.Context(), cells, cells[0], quarter)
		require.ErrorContains(t, err, "cell 0 still has a copy of the slots 0-1023")
	})
}

// newPausedReader returns a reader that calls onPause when its first offset bytes have been read.
func newPausedReader(content []byte, offset int, onPause func()) io.Reader {
	return io.MultiReader(bytes.NewReader(content[:offset]), readerFunc(func([]byte) (int, error) {
		onPause()
		return 0, io.EOF
	}), bytes.NewReader(content[offset:]))
}

type readerFunc func([]byte) (int, error)

func (r readerFunc) Read(buffer []byte) (int, error) { return r(buffer) }

func TestLargeWritesAcrossTheHandOverCanBeRepeated(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		content, upload := generateContent(2*protocol.MaxChunkBytes+1), f.createUpload("multipart")
		isMoved := make(chan struct{})
		newBody := func() io.Reader { return newPausedReader(content, protocol.MaxChunkBytes+100, func() { <-isMoved }) }
		var writes sync.WaitGroup
		var putErr, partErr error
		writes.Go(func() { _, putErr = f.Put(t.Context(), bucket, "large", newBody(), nil) })
		writes.Go(func() { _, partErr = f.PutPart(t.Context(), upload, 1, newBody(), nil) })
		time.Sleep(time.Second)
		assert.NoError(t, f.moveAllSlots(cell.MoveOptions{}))
		close(isMoved)
		writes.Wait()
		require.ErrorIs(t, putErr, client.ErrUnavailable)
		require.ErrorIs(t, partErr, client.ErrUnavailable)
		require.Empty(t, f.readAllVersions())

		part, err := f.PutPart(t.Context(), upload, 1, newBody(), nil)
		require.NoError(t, err)
		_, err = f.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, f.readContent("multipart", "")))
	})
}

func TestRaiseOfTheTermDelaysNoPutByAnElectionTimeout(t *testing.T) {
	runWithCells(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.putContent("before", 10)
			term, startTime := f.getState(f.source).Term+16, time.Now()
			_, err := routing.CallLeader(t.Context(), f.source.Router, protocol.MethodRaiseTerm,
				&protocol.RaiseTermRequest{Term: term})
			require.NoError(t, err)
			f.putContent("after", 10)
			require.Less(t, time.Since(startTime), protocol.ElectionTimeout/2)
			require.Greater(t, f.getState(f.source).Term, term)
		}
	})
}
