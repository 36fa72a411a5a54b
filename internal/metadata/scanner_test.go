package metadata

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// newScannedFixture returns a store of two and a half pages of chunks, and their keys.
func newScannedFixture(t *testing.T) (*fixture, []string) {
	f, keys := newFixture(t, state.DefaultLimits), makeKeys("k", scanPageRows*5/2)
	var commands []*protocol.Command
	for _, key := range keys {
		prepare := f.newPrepare(key)
		commands = append(commands, wrapPrepare(prepare), wrapCommit(f.newCommit(prepare)))
	}
	f.applyEntries(f.appendEntry(commands...))
	return f, keys
}

// newRecordingJob returns a job that appends each key to visited, and then calls afterVisit.
func newRecordingJob(visited *[]string, afterVisit func()) ScanJob {
	return ScanJob{
		Select: func(placement.ChunkVolumes) bool { return true },
		Visit: func(owner *protocol.Owner, _ *protocol.Chunk) error {
			*visited = append(*visited, owner.Key)
			afterVisit()
			return nil
		},
	}
}

func requireEachKeyOnce(t *testing.T, keys, visited []string) {
	visitCounts := map[string]int{}
	for _, key := range visited {
		visitCounts[key]++
	}
	require.Equal(t, len(keys), len(visited))
	require.Equal(t, len(keys), len(visitCounts))
}

func TestJobJoinsAtTheCursorAndSeesEachChunkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newScannedFixture(t)
		scanner := f.NewScanner(1)
		var first, second []string
		var secondCycle sync.WaitGroup
		require.NoError(t, scanner.RunCycle(t.Context(), newRecordingJob(&first, func() {
			if len(first) == 1 {
				secondCycle.Go(func() {
					assert.NoError(t, scanner.RunCycle(t.Context(), newRecordingJob(&second, func() {})))
				})
				synctest.Wait()
			}
		})))
		secondCycle.Wait()
		requireEachKeyOnce(t, keys, first)
		requireEachKeyOnce(t, keys, second)
		require.Equal(t, first[scanPageRows], second[0])
	})
}

func TestCancelledJobDoesNotRestartTheScan(t *testing.T) {
	f, keys := newScannedFixture(t)
	scanner := f.NewScanner(1)
	ctx, cancel := context.WithCancel(t.Context())
	var cancelled, next []string
	require.ErrorIs(t, scanner.RunCycle(ctx, newRecordingJob(&cancelled, cancel)), context.Canceled)
	require.Len(t, cancelled, 1)

	// The next page is longer than the first, so the cursor would pass the key at which the job joined.
	f.mutateAll(keys[:10], newDelete)
	require.NoError(t, scanner.RunCycle(t.Context(), newRecordingJob(&next, func() {})))
	requireEachKeyOnce(t, keys[10:], next)
	require.Greater(t, next[0], keys[scanPageRows/2])
}
