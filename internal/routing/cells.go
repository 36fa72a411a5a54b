package routing

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// firstSeedWait is how long only the first seed can tell which clusters are the cells, unless their IDs are configured.
const firstSeedWait = 250 * time.Millisecond

// Cells discovers the cells of a cluster and their slots from the views of its routers, one for each cell. A cell is
// one Raft group with its volumes. T is what the caller keeps for each. Cells is safe for concurrent use.
type Cells[T comparable] struct {
	rpcClient *rpc.Client
	newState  func(*Router) T
	// current is outdated once its change is not nextChange.
	current atomic.Pointer[Map[T]]
	// nextChange is closed and replaced whenever a router's cellView changes.
	nextChange atomic.Pointer[chan struct{}]
	closed     chan struct{}
	// possibleCells has the bit of each seed after the first, until that has answered as a cluster without cells.
	possibleCells atomic.Uint64

	mutex sync.Mutex
	// entries holds every cell that has had a router, the seeds first.
	entries []*cellEntry[T]
	// list is the newest of the members' lists, or nil.
	list *protocol.CellList
}

// cellEntry belongs to one router. Cells.mutex guards its mutable fields.
type cellEntry[T comparable] struct {
	router *Router
	state  T
	number uint32
	// isVerified means that the router's cluster is a cell of the caller's cluster, so its views are used.
	isVerified bool
	// isRetired means that the router's cluster is not, or no longer, such a cell.
	isRetired bool
	// list is that of the last view that has been used.
	list *protocol.CellList
}

// NewCells creates a router for each of seeds, of which there must be at least one, and later for each cell that it
// discovers. It calls newState with each router, and does not wait for the cluster.
func NewCells[T comparable](rpcClient *rpc.Client, seeds []Seed, newState func(*Router) T) *Cells[T] {
	c := &Cells[T]{rpcClient: rpcClient, newState: newState, closed: make(chan struct{})}
	c.nextChange.Store(new(make(chan struct{})))
	c.current.Store(&Map[T]{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, seed := range seeds[1:] {
		c.possibleCells.Or(1 << seed.Number)
	}
	for _, seed := range seeds {
		c.addEntry(seed)
	}
	return c
}

// Close closes the routers, and returns the state of each. Later calls return none.
func (c *Cells[T]) Close() (states []T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed() {
		return nil
	}
	close(c.closed)
	for _, entry := range c.entries {
		entry.router.Close()
		states = append(states, entry.state)
	}
	return states
}

func (c *Cells[T]) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// GetMap returns a map that reflects every view received before the call.
func (c *Cells[T]) GetMap() *Map[T] {
	if current := c.current.Load(); current.change == c.nextChange.Load() {
		return current
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if change := c.nextChange.Load(); c.current.Load().change != change {
		c.updateList()
		c.current.Store(newMap(c.selectMembers(), c.list, change))
	}
	return c.current.Load()
}

// addEntry requires c.mutex.
func (c *Cells[T]) addEntry(seed Seed) *cellEntry[T] {
	router := New(c.rpcClient, seed.Addresses)
	router.PinCluster(seed.ClusterID)
	router.PinDeployment(seed.DeploymentID)
	if len(c.entries) == 0 {
		router.checkCellView = func(view *protocol.View) error { return c.checkFirstView(view, seed) }
	} else {
		first, trustTime := c.entries[0].router, time.Now().Add(firstSeedWait)
		router.checkCellView = func(view *protocol.View) error { return c.checkView(view, seed, first, trustTime) }
	}
	router.onCellViewChange = func() {
		close(*c.nextChange.Swap(new(make(chan struct{}))))
		go c.GetMap() // Calls that are waiting for another cell may need the addresses in the view.
	}
	entry := &cellEntry[T]{router: router, state: c.newState(router), number: seed.Number}
	c.entries = append(c.entries, entry)
	router.RequestViews()
	return entry
}

// checkFirstView refuses a cluster without cells at the addresses of the first seed, if another cell exists or may. A
// cell whose nodes have all lost their disks forms such a cluster, and it would report every key as absent.
func (c *Cells[T]) checkFirstView(view *protocol.View, seed Seed) error {
	switch possibleCells := c.possibleCells.Load(); {
	case getCompleteList(view) != nil:
		return nil
	case c.current.Load().List != nil:
		return errors.New("belongs to a cluster without cells, expected one of several cells")
	case possibleCells != 0 && seed.ClusterID == 0:
		return fmt.Errorf("belongs to a cluster without cells, but the configured cell %d has not confirmed that",
			bits.TrailingZeros64(possibleCells))
	default:
		return nil
	}
}

// checkView returns an error unless view comes from the cell of seed, which is not that of the router first. A seed
// without a cluster ID must match a cell list, or else have waited until trustTime for one.
func (c *Cells[T]) checkView(view *protocol.View, seed Seed, first *Router, trustTime time.Time) error {
	switch {
	case getCompleteList(view) == nil:
		c.possibleCells.And(^(1 << seed.Number))
		return fmt.Errorf("belongs to a cluster without cells, expected cell %d", seed.Number)
	case view.Cell != seed.Number:
		return newWrongCellError(view.Cell, seed.Number)
	case seed.ClusterID != 0:
		return nil
	}
	list, firstView := c.current.Load().List, first.cellView.Load()
	if list == nil && firstView != nil {
		list = firstView.list
	}
	id := list.FindCell(seed.Number).GetClusterId()
	if id == view.ClusterId || slices.Contains(view.PredecessorClusterIds, id) ||
		list == nil && firstView == nil && time.Now().After(trustTime) {
		return nil
	}
	return fmt.Errorf("belongs to cluster %016x, which no cell list has confirmed as cell %d", view.ClusterId, seed.Number)
}

// updateList verifies entries, and takes the newest list from their views. The first list is trusted, and every other
// cell must match its record, because a configured address may lead to a cell of another cluster. It requires c.mutex.
func (c *Cells[T]) updateList() {
	for _, entry := range c.entries {
		view := entry.router.cellView.Load()
		if view == nil || entry.isRetired {
			continue
		}
		switch record := c.list.FindCell(view.number); {
		case entry.isVerified:
		case c.list == nil && view.list == nil:
			return // The first seed is the only cell.
		case c.list == nil || slices.Contains(view.clusterIDs, record.GetClusterId()):
			entry.number, entry.isVerified = view.number, true
		default:
			entry.isRetired = record != nil
		}
		// Lists of one revision differ in their addresses, which the latest change has refreshed.
		if entry.isVerified && view.list != nil && !view.list.EqualVT(entry.list) {
			if entry.list = view.list; view.list.Revision >= c.list.GetRevision() {
				c.list = view.list
				c.updateList() // Earlier entries may match the new list.
				return
			}
		}
	}
}

// selectMembers returns an entry for each known cell, in ascending number. It requires c.mutex.
func (c *Cells[T]) selectMembers() (members []*cellEntry[T]) {
	if c.list == nil && c.entries[0].router.cellView.Load() != nil {
		return c.entries[:1]
	} else if c.list == nil {
		return slices.SortedStableFunc(slices.Values(c.entries), func(left, right *cellEntry[T]) int {
			return cmp.Compare(left.number, right.number)
		})
	}
	for _, entry := range c.entries {
		if entry.isRetired = entry.isRetired || slices.Contains(c.list.LostCells, entry.number); entry.isRetired {
			entry.router.cancel() // Its calls are repeated in another cell.
		}
	}
	for _, record := range c.list.Cells {
		index := slices.IndexFunc(c.entries, func(entry *cellEntry[T]) bool {
			return entry.number == record.Cell && !entry.isRetired
		})
		switch {
		case index >= 0:
			if c.entries[index].router.addAddresses(record.CoordinatorAddresses); !c.entries[index].isVerified {
				c.entries[index].router.RequestViews() // checkView may have refused one before the list was known.
			}
			members = append(members, c.entries[index])
		case !c.isClosed():
			members = append(members,
				c.addEntry(Seed{Number: record.Cell, Addresses: record.CoordinatorAddresses, ClusterID: record.ClusterId}))
		}
	}
	if len(members) == 0 {
		return c.entries[:1] // Its router is closed, and fails every call.
	}
	return members
}
