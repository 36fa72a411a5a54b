package mirror

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestMirrorResumesAfterItsSourceHasGainedACell(t *testing.T) {
	statePath := filepath.Join(t.TempDir(), "state")
	synctest.Test(t, func(t *testing.T) {
		cells := clustertest.StartSeparateCells(t, 2, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
		f := newFixture(t, cells.Cells[0], statePath)
		changeKeys := func(content string) {
			for index := range 20 {
				f.put(fmt.Sprint("key-", index), strings.NewReader(content))
			}
		}
		catchUp := func() {
			require.NoError(t, Run(t.Context(), f.config))
			require.Equal(t, f.listETags("source"), f.listETags("copy"))
		}
		changeKeys("first")
		catchUp()
		changeKeys("second")

		require.NoError(t, cells.AddCell(t, 1))
		source, destination := cells.Cells[0].NewOperator(), cells.Cells[1].NewOperator()
		defer source.Close()
		defer destination.Close()
		require.NoError(t, cell.Move(t.Context(), source, destination, slot.DivideEqually(1, 2), cell.MoveOptions{}))
		for index := range 10 {
			require.NoError(t, f.store.Delete(t.Context(), "source", fmt.Sprint("key-", index), nil))
		}
		catchUp()
		changeKeys("third")
		catchUp()
	})
}
