package cell_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestBucketUsageOmitsTheCopyOfMovedSlots(t *testing.T) {
	const failure, objectCount = "ObjectCount includes the rows of the released copy", 20
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A bucket's usage includes the copies of moved slots", Failure: failure})
	runWithCells(t, func(t *testing.T, f *fixture) {
		for index := range objectCount {
			f.putContent(fmt.Sprint("photo-", index), 100)
		}
		require.NoError(t, cell.Move(t.Context(), f.source, f.destination, slot.DivideEqually(0, 2), cell.MoveOptions{}))

		info, err := f.GetBucket(t.Context(), bucket)
		require.NoError(t, err)
		require.EqualValues(t, objectCount, info.ObjectCount, failure)
	})
}
