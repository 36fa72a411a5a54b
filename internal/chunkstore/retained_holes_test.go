package chunkstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

type copyOnWriteFS struct{ *disktest.FS }

func (copyOnWriteFS) RetainsHoles(string) bool { return true }

func TestFilesShrinkAfterDeletesIfHolesAreKnownToReturnNoSpace(t *testing.T) {
	// With the larger size, all replicas are in the active segment.
	for _, segmentBytes := range []int64{1 << 20, 64 << 20} {
		synctest.Test(t, func(t *testing.T) {
			fs := copyOnWriteFS{disktest.New()}
			store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, SegmentBytes: segmentBytes})
			for _, id := range listIDs(1, 100, 1) {
				store.mustStage(id, 100_000)
			}
			store.Remove(listIDs(1, 100, 5))
			time.Sleep(time.Hour)
			var holeBytes int64
			visitSegmentFiles(fs.FS, func(_ disk.SparseFile, size, allocatedBytes int64) { holeBytes += size - allocatedBytes })
			require.Less(t, holeBytes, int64(300_000))
			store.requireReplica(2, 100_000)
		})
	}
}
