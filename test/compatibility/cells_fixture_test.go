package compatibility

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/gateway/notify"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
	"github.com/zalvora/zalstore/internal/volume"
)

// An archive of cells has the data directories of 3 clusters. The first two are the cells of one namespace.
const (
	sourceCell = iota
	destinationCell
	soleCell
	clusterCount
)

// runningCells needs a synctest bubble, whose clock makes the stored dates independent of the day of the test.
type runningCells struct {
	*clustertest.Cells
	t *testing.T
	// store and admins belong to sourceCell and destinationCell.
	store  *client.Client
	admins operator.CellList
	// restoredClusterID, unless 0, is the cluster to which the volumes of destinationCell move when they start.
	restoredClusterID protocol.ClusterID
}

func startCells(t *testing.T, directory string) *runningCells {
	c := &runningCells{t: t}
	c.Cells = clustertest.StartSeparateCells(t, clusterCount, clustertest.Config{
		CoordinatorCount: 1, VolumeCount: 6, FS: disk.OS, Directory: directory,
		ConfigureVolume: func(config *volume.Config) {
			config.CapacityBytes, config.SegmentBytes = 256<<20, 1<<20
			if c.restoredClusterID != 0 && slices.Equal(config.Coordinators, c.getCell(destinationCell).CoordinatorAddresses) {
				config.MoveToClusterID = c.restoredClusterID
			}
		},
	})
	c.store = c.newClient(sourceCell)
	for number := range uint32(soleCell) {
		admin := c.getCell(int(number)).NewOperator()
		t.Cleanup(admin.Close)
		c.admins = append(c.admins, operator.Cell{Number: number, Client: admin})
	}
	return c
}

func (c *runningCells) getCell(number int) *clustertest.Cluster {
	return c.Cells.Cells[number]
}

func (c *runningCells) newClient(cellNumber int) *client.Client {
	store, err := client.New(client.Config{
		Coordinators: c.getCell(cellNumber).CoordinatorAddresses, Dialer: c.NewNetwork("client"),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, store.Close()) })
	return store
}

// moveSlotOf moves the slot of key in lockedBucket from sourceCell to destinationCell.
func (c *runningCells) moveSlotOf(ctx context.Context, key string) error {
	number := slot.Compute(lockedBucket, key)
	return cell.Move(
		ctx, c.admins[sourceCell].Client, c.admins[destinationCell].Client, slot.NewRange(number, number), cell.MoveOptions{},
	)
}

type consumerTransport struct {
	consumer webhooktest.Consumer
}

func (c *consumerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	c.consumer.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// deliverNotifications runs a notifier for 10 s, and returns the events that it has delivered with a valid signature.
func (c *runningCells) deliverNotifications() []string {
	var transport consumerTransport
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	notify.Run(ctx, notify.Config{
		Network: c.NewNetwork("gateway"), Seeds: []routing.Seed{{Addresses: c.getCell(sourceCell).CoordinatorAddresses}},
		Name: "gateway", NewTransport: func(*protocol.NotificationTarget) http.RoundTripper { return &transport },
	})
	return transport.consumer.ListEvents()
}

// interruptMoveOf leaves the move of key's slot unfinished, after its scan.
func (c *runningCells) interruptMoveOf(key string) {
	c.Fabric.Block(c.getCell(sourceCell).Coordinators[0].Name, c.getCell(destinationCell).Coordinators[0].Name)
	ctx, cancel := context.WithCancel(c.t.Context())
	var moving sync.WaitGroup
	var moveErr error
	moving.Go(func() { moveErr = c.moveSlotOf(ctx, key) })
	require.Eventually(c.t, func() bool {
		state, err := cell.GetMoveState(ctx, c.admins[destinationCell].Client)
		return err == nil && state.GetMove().GetProgress().GetIsScanComplete()
	}, time.Minute, time.Second)
	cancel()
	moving.Wait()
	require.ErrorIs(c.t, moveErr, context.Canceled)
	time.Sleep(time.Minute) // The source ends the attempt at a hand-over.
	c.Fabric.Heal()
}
