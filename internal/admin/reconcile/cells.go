// Package reconcile gives the cells of a cluster one cell list, the same settings and one owner per slot (R33). That
// follows a restore, a dismissal or the loss of a cell, and is also how a cell is added.
package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// callTimeout bounds one call, which a paused leader without a successor would hold until it resumes.
const callTimeout = 15 * time.Second

// Config locates a cluster.
type Config struct {
	Network rpc.Network
	// Cells are the configured cells. Further ones are found through their cell lists.
	Cells []manifest.Cell
	// OnProgress may be nil.
	OnProgress operator.ProgressFunc
}

func (c Config) reportProgress(format string, arguments ...any) {
	if c.OnProgress != nil {
		c.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

// cell is a connection to one cell, with its latest report.
type cell struct {
	number uint32
	admin  *operator.Client
	report *protocol.CellReport
}

func connectCell(network rpc.Network, number uint32, addresses []string, clusterID protocol.ClusterID) *cell {
	connected := &cell{number: number, admin: operator.NewClient(network, addresses)}
	connected.admin.Router.PinCluster(clusterID)
	return connected
}

func connectConfiguredCell(network rpc.Network, configured manifest.Cell) (*cell, error) {
	var clusterID protocol.ClusterID
	if configured.ClusterID != "" {
		var err error
		if clusterID, err = protocol.ParseClusterID(configured.ClusterID); err != nil {
			return nil, fmt.Errorf("cluster_id of cell %d: %w", configured.Number, err)
		}
	}
	return connectCell(network, uint32(configured.Number), configured.Coordinators, clusterID), nil
}

func callLeader[Request, Response rpc.Message](
	ctx context.Context, c *cell, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	response, err := routing.CallLeaderWithTimeout(ctx, c.admin.Router, method, request, callTimeout)
	if err != nil {
		err = fmt.Errorf("cell %d: %w", c.number, err)
	}
	return response, err
}

// readReport replaces c.report.
func (c *cell) readReport(ctx context.Context) (err error) {
	c.report, err = callLeader(ctx, c, protocol.MethodGetCellReport, &protocol.CellReportRequest{IncludesRevokedIds: true})
	return err
}

func (c *cell) applyCommand(ctx context.Context, command *protocol.Command) error {
	_, err := callLeader(ctx, c, protocol.MethodApplyCellCommand, command)
	return err
}

// isJoining reports whether the cell has begun to join, and has never been resumed.
func (c *cell) isJoining() bool {
	return c.report.State.HasCellList() && c.report.State.List.Revision == 0
}

// visitCells calls visit for all cells concurrently, and returns the error of the first that has failed.
func visitCells(cells []*cell, visit func(*cell) error) error {
	errs := make([]error, len(cells))
	var group sync.WaitGroup
	for index, c := range cells {
		group.Go(func() { errs[index] = visit(c) })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// cluster is the result of a search for the cells.
type cluster struct {
	// cells holds the listed cells that are not lost, in ascending number. All have answered.
	cells []*cell
	// list is the newest cell list, or nil if the cluster has none.
	list *protocol.CellList
	// lostCells is sorted.
	lostCells []uint32
	// contacted holds every cell to which a connection exists, by number.
	contacted map[uint32]*cell
}

func (c *cluster) close() {
	for _, contacted := range c.contacted {
		contacted.admin.Close()
	}
}

// findCells reads the reports of the configured cells, and of those that their lists name. It fails unless all but
// newLostCells answer. The caller closes the result, even after an error.
func findCells(ctx context.Context, config Config, newLostCells []uint32) (*cluster, error) {
	found := &cluster{contacted: map[uint32]*cell{}}
	var pending []*cell
	for _, configured := range config.Cells {
		connected, err := connectConfiguredCell(config.Network, configured)
		if err != nil {
			return found, err
		}
		found.contacted[connected.number], pending = connected, append(pending, connected)
	}
	var mutex sync.Mutex
	failures := map[uint32]error{}
	for len(pending) > 0 {
		_ = visitCells(pending, func(c *cell) error {
			err := c.readReport(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			failures[c.number] = err
			return nil
		})
		for _, c := range pending {
			if err := found.observeReport(c); err != nil {
				return found, err
			}
		}
		pending = nil
		for _, record := range found.list.GetCells() {
			if found.contacted[record.Cell] == nil {
				connected := connectCell(config.Network, record.Cell, record.CoordinatorAddresses, record.ClusterId)
				found.contacted[record.Cell], pending = connected, append(pending, connected)
			}
		}
	}
	return found, found.selectCells(failures, newLostCells)
}

// observeReport takes the cell list of c, if c has answered and its list is the newest.
func (c *cluster) observeReport(source *cell) error {
	state := source.report.GetState()
	if state == nil {
		return nil
	}
	if state.Cell != source.number && state.HasCellList() {
		return fmt.Errorf("the coordinators %q belong to cell %d, expected cell %d",
			source.admin.GetConfiguredCoordinators(), state.Cell, source.number)
	}
	if state.List.GetRevision() > c.list.GetRevision() {
		c.list = state.List
	}
	c.lostCells = append(c.lostCells, state.List.GetLostCells()...)
	return nil
}

// selectCells sets c.cells and completes c.lostCells.
func (c *cluster) selectCells(failures map[uint32]error, newLostCells []uint32) error {
	for _, number := range newLostCells {
		switch contacted := c.contacted[number]; {
		case slices.Contains(c.lostCells, number):
		case contacted == nil:
			return fmt.Errorf("cell %d is neither configured nor in the cell list", number)
		case contacted.report != nil:
			return fmt.Errorf("cell %d is not lost: its leader has answered", number)
		}
	}
	c.lostCells = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.lostCells, newLostCells))))
	for _, number := range slices.Sorted(maps.Keys(c.contacted)) {
		switch contacted := c.contacted[number]; {
		case slices.Contains(c.lostCells, number):
		case failures[number] != nil:
			// Even a cell that no list names may have a newer list.
			return fmt.Errorf("every cell must answer: %w", failures[number])
		case c.list.FindCell(number) == nil && (c.list != nil || number != 0):
			if contacted.report.State.HasCellList() && !contacted.isJoining() {
				return fmt.Errorf("cell %d is configured, but the newest cell list has only the cells %v",
					number, c.list.ListCellNumbers())
			}
		case c.list != nil && !contacted.report.State.HasCellList():
			return fmt.Errorf("the cluster at %q has no cell list, expected cell %d: restore that cell's backup",
				contacted.admin.GetConfiguredCoordinators(), number)
		default:
			c.cells = append(c.cells, contacted)
		}
	}
	if len(c.cells) == 0 {
		return errors.New("none of the configured cells is in a cell list")
	}
	return nil
}
