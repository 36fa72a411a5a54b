package operator

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	coordinatorProbeTimeout = time.Second
	// volumeProbeTimeout leaves time for a TLS handshake with each of 1,000 volumes.
	volumeProbeTimeout = 3 * time.Second
)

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

// ProbeCluster is GetReport with a call to every volume that is in service. Heartbeats travel on connections that
// the volume opens, so the leader's status does not show whether anyone can reach the volume at its address.
func (c *Client) ProbeCluster(ctx context.Context) (*Report, error) {
	report, err := c.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	var group sync.WaitGroup
	for index, volume := range report.Volumes {
		if volume.isInService() {
			group.Go(func() { c.probeVolume(ctx, report.clusterID, &report.Volumes[index]) })
		}
	}
	group.Wait()
	report.assessHealth()
	return report, ctx.Err()
}

// probeVolume marks volume as unreachable unless that very volume answers at its address.
func (c *Client) probeVolume(ctx context.Context, clusterID uint64, volume *VolumeReport) {
	ctx, cancel := context.WithTimeout(ctx, volumeProbeTimeout)
	defer cancel()
	_, err := protocol.MethodPollVotes.Call(ctx, c.RPC.GetPeer(volume.Address), &protocol.PollVotesRequest{ClusterId: clusterID, VolumeId: volume.ID})
	if err != nil && protocol.GetCode(err) != protocol.Code_OVERLOADED {
		volume.State, volume.ProbeError = StateUnreachable, err.Error()
	}
}
