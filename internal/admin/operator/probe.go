package operator

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const coordinatorProbeTimeout = time.Second

// probeCoordinators returns either an activity or an error for each address.
func (c *Client) probeCoordinators(ctx context.Context, addresses []string) ([]*protocol.Activity, []error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorProbeTimeout)
	defer cancel()
	activities, errs := make([]*protocol.Activity, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			activities[index], errs[index] = protocol.MethodGetActivity.Call(ctx, c.RPC.GetPeer(address), &protocol.Empty{})
		})
	}
	group.Wait()
	return activities, errs
}

// ProbeCluster is GetReport that also marks the volumes that are in service but do not answer this client.
func (c *Client) ProbeCluster(ctx context.Context) (*Report, error) {
	report, err := c.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	addresses := map[protocol.VolumeID]string{}
	for _, volume := range report.Volumes {
		if volume.isInService() {
			addresses[volume.ID] = volume.Address
		}
	}
	failures := routing.ProbeVolumes(ctx, c.RPC, report.clusterID, addresses)
	for index := range report.Volumes {
		volume := &report.Volumes[index]
		if err := failures[volume.ID]; err != nil {
			volume.State, volume.ProbeError = StateUnreachable, err.Error()
		}
	}
	report.assessHealth()
	return report, ctx.Err()
}
