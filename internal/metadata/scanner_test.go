package metadata

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// scanChunks runs one cycle of a new scanner over the chunks with a replica on a selected volume.
func (s *Store) scanChunks(
	ctx context.Context, isVolumeSelected func(protocol.VolumeID) bool,
	visit func(*protocol.Owner, *protocol.Chunk) error,
) error {
	isSelected := func(ids placement.ChunkVolumes) bool { return slices.ContainsFunc(ids.List(), isVolumeSelected) }
	return s.NewScanner().RunCycle(ctx, ScanJob{Select: isSelected, Visit: visit})
}

// newScannedFixture returns a store of two and a half pages of chunks, and their keys.
func newScannedFixture(t *testing.T) (*fixture, []string) {
	f, keys := newFixture(t, state.DefaultLimits), makeKeys("k", scanPageRows*5/2)
	f.putEachKey(keys)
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
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newScannedFixture(t)
		scanner := f.NewScanner()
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
	scanner := f.NewScanner()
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

func TestJobResumesFromACheckpointOnAnotherScanner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newScannedFixture(t)
		previous := f.NewScanner()
		ctx, cancel := context.WithCancel(t.Context())
		var before []string
		var progress *protocol.ScanProgress
		job := newRecordingJob(&before, func() {
			if len(before) == scanPageRows+10 {
				progress = previous.Checkpoint(protocol.Scan_SCAN_CHECKS)
				cancel()
			}
		})
		job.Name, job.Checkpoint = "audit", func() ([]uint64, error) { return []uint64{7}, nil }
		require.ErrorIs(t, previous.RunCycle(ctx, job), context.Canceled)
		f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_SetScanProgress{SetScanProgress: progress}}))
		f.restart()

		runSuccessor := func(scanner *Scanner, name string) (visited []string, counts []uint64) {
			job := newRecordingJob(&visited, func() {})
			job.Name, job.OnResume = name, func(logged []uint64) { counts = logged }
			require.NoError(t, scanner.RunCycle(t.Context(), job))
			return visited, counts
		}
		scanner := f.NewScanner()
		scanner.Resume(f.GetScanProgress(protocol.Scan_SCAN_CHECKS))
		after, counts := runSuccessor(scanner, "audit")
		requireEachKeyOnce(t, keys, append(before[:scanPageRows], after...))
		require.Equal(t, []uint64{7}, counts)

		// Another job takes a whole cycle, and so does the logged one once the cursor has moved without it.
		scanner.Resume(f.GetScanProgress(protocol.Scan_SCAN_CHECKS))
		for _, name := range []string{"other", "audit"} {
			after, _ = runSuccessor(scanner, name)
			requireEachKeyOnce(t, keys, after)
		}
	})
}

func TestCheckpointOmitsAJobWhoseVisitsHaveNotApplied(t *testing.T) {
	f, _ := newScannedFixture(t)
	scanner := f.NewScanner()
	var visited []string
	job := newRecordingJob(&visited, func() { assert.Empty(t, scanner.Checkpoint(protocol.Scan_SCAN_CHECKS).Jobs) })
	job.Name, job.Checkpoint = "audit", func() ([]uint64, error) { return nil, context.DeadlineExceeded }
	require.ErrorIs(t, scanner.RunCycle(t.Context(), job), context.DeadlineExceeded)
	require.NotEmpty(t, visited)
}
