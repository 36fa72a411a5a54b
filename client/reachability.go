package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// sampledVolumeCount makes it unlikely that all probed volumes are in one unreachable failure domain.
const sampledVolumeCount = 12

// sampledCellCount cells share the sample.
const sampledCellCount = 2

// CheckVolumes returns an error if this process reaches none of a sample of the volumes that the coordinators find
// live, which points to a fault of its own host or network. It takes up to 3 s, and suits a readiness check.
func (c *Client) CheckVolumes(ctx context.Context) error {
	c.cells.GetMap().RequestViews()
	// One answer suffices, because the outage of a cell is no fault of this process.
	cells := c.listCellsByPreference()
	cells = cells[:min(len(cells), sampledCellCount)]
	errs := make([]error, len(cells))
	var probes sync.WaitGroup
	for index, cell := range cells {
		probes.Go(func() { errs[index] = c.probeVolumes(ctx, cell, sampledVolumeCount/len(cells)) })
	}
	if probes.Wait(); slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}

func (c *Client) probeVolumes(ctx context.Context, cell *cellClient, volumeCount int) error {
	table, addresses := cell.router.GetVolumes(), map[protocol.VolumeID]string{}
	for id, route := range table.Routes {
		if route.IsLive && len(addresses) < volumeCount {
			addresses[id] = route.Address
		}
	}
	if failures := routing.ProbeVolumes(ctx, c.rpcClient, table.ClusterID, addresses); len(failures) == len(addresses) {
		for _, err := range failures {
			return fmt.Errorf("none of %d live volumes answers: %w", len(addresses), err)
		}
	}
	return nil
}

// EstimateConnectionCount returns the number of connections, and so of file descriptors, that the client can need for
// the volumes that it knows and for the coordinators.
func (c *Client) EstimateConnectionCount() int {
	const coordinatorConnectionCount = 32
	return int(c.sumOverCells(func(cell *cellClient) uint64 {
		return uint64(len(cell.router.GetVolumes().Routes)*rpc.MaxConnectionsPerPeer + coordinatorConnectionCount)
	}))
}
