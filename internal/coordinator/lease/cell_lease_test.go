package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func newCellView(cell uint32, change func(*protocol.View)) *protocol.View {
	list := &protocol.CellList{Cells: []*protocol.CellRecord{
		{Cell: 0, ClusterId: 10}, {Cell: 1, ClusterId: 11}, {Cell: 2, ClusterId: 12},
	}}
	view := &protocol.View{Cell: cell, ClusterId: list.Cells[cell].ClusterId, CellList: list, HasCellLease: true}
	change(view)
	return view
}

func TestOnlyACurrentViewOfAListedCellConfirms(t *testing.T) {
	own := newCellView(0, func(view *protocol.View) { view.HasCellLease = false })
	restoreCluster := func(v *protocol.View) { v.ClusterId, v.PredecessorClusterIds = 21, []protocol.ClusterID{11} }
	for name, test := range map[string]struct {
		change      func(*protocol.View)
		isConfirmed bool
	}{
		"running":         {func(*protocol.View) {}, true},
		"restored":        {restoreCluster, true},
		"restarted":       {func(v *protocol.View) { v.HasCellLease = false }, false},
		"fenced":          {func(v *protocol.View) { v.IsCellFenced = true }, false},
		"suspended":       {func(v *protocol.View) { v.IsCellSuspended = true }, false},
		"foreign":         {func(v *protocol.View) { v.ClusterId = 21 }, false},
		"omits the cell":  {func(v *protocol.View) { v.CellList.Cells = v.CellList.Cells[1:] }, false},
		"lists another 0": {func(v *protocol.View) { v.CellList.Cells[0].ClusterId = 20 }, false},
	} {
		views := map[string]*protocol.View{"meta-4:7100": newCellView(1, test.change)}
		require.Equal(t, test.isConfirmed, isConfirmedBy(own, views), name)
	}
}
