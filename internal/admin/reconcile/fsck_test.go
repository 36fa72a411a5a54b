package reconcile_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Each of two separate cells owns every slot.
func TestFsckReportsSlotsWithSeveralOwners(t *testing.T) {
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		result, err := fsck.CheckCells(t.Context(), f.cells, fsck.Options{OnProgress: ignoreProgress})
		require.NoError(t, err)
		require.Error(t, result.GetError())
		require.Equal(t, []fsck.Problem{{
			Kind: fsck.ProblemSeveralOwners, Detail: "several cells own the slots 0-4095: stop all writes",
		}}, result.Problems)
	})
}

func TestStatWaitsForADownCellNoLongerThanAGet(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		f.cluster.Cells[0].KillNodes()

		for _, isMoved := range []bool{true, false} {
			startTime := time.Now()
			report, err := fsck.InspectOrFailFast(t.Context(), f.cells, bucket, findKey("before1", isMoved), "")
			require.Less(t, time.Since(startTime), 2*protocol.UnavailableTimeout)
			if isMoved {
				require.NoError(t, err)
				require.True(t, report.IsHealthy)
			} else {
				require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), err)
				require.ErrorContains(t, err, "cell 0")
			}
		}
	})
}
