package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestFailedCopyWithOneSourceAffectsOnlyCopiesWithOneSource(t *testing.T) {
	destinationIDs := []protocol.VolumeID{2, 5}
	volumes := livenesstest.ParseSnapshot("a b c:lost d:lost e")
	oneSource, twoSources := newChunk(1, 3, 4), newChunk(1, 2, 3)
	for name, test := range map[string]struct {
		failedChunk, nextChunk *protocol.Chunk
		isSuspicionExpected    bool
	}{
		"1 source, then 1":  {oneSource, oneSource, true},
		"1 source, then 2":  {oneSource, twoSources, false},
		"2 sources, then 1": {twoSources, oneSource, true},
		"2 sources, then 2": {twoSources, twoSources, true},
	} {
		// batch is already open for all destinationIDs, so startTask starts no goroutine.
		batch := &copyBatch{}
		p := &pipeline{
			copier: &copier{Manager: &Manager{}}, slots: semaphore.NewWeighted(1),
			openBatches: map[protocol.VolumeID]*copyBatch{destinationIDs[0]: batch, destinationIDs[1]: batch},
		}
		startCopy := func(chunk *protocol.Chunk) chunkTask {
			p.startTask(t.Context(), chunkTask{
				owner: testOwner, chunk: chunk, volumes: volumes, finish: func() {},
				moves: []move{{replica: chunk.Replicas[2]}},
			})
			return batch.tasks[len(batch.tasks)-1]
		}
		require.True(t, p.slots.TryAcquire(1))
		task := startCopy(test.failedChunk)
		// continueTask suspects all of failedIDs after a success.
		task.failedIDs = destinationIDs
		p.continueTask(t.Context(), task, destinationIDs[0], nil)

		require.Equal(t, test.isSuspicionExpected, startCopy(test.nextChunk).isLastResort, name)
	}
}
