package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// newCoordinatorTimeout is how long a coordinator that is being added may take to start listening.
const newCoordinatorTimeout = 5 * time.Second

// volumeContactTimeout is how long the volumes may take to find a coordinator that was added.
const volumeContactTimeout = 30 * time.Second

// AddCoordinator adds the running coordinator at address as a learner, and returns once it has caught up, votes and
// hears the volumes.
func (c *Client) AddCoordinator(ctx context.Context, address string, onProgress ProgressFunc) error {
	return c.addMember(ctx, protocol.MethodAddCoordinator, address, onProgress)
}

// AddNonVotingCoordinator is AddCoordinator for a coordinator that only serves lookups, and never votes.
func (c *Client) AddNonVotingCoordinator(ctx context.Context, address string, onProgress ProgressFunc) error {
	return c.addMember(ctx, protocol.MethodAddNonVoting, address, onProgress)
}

func (c *Client) addMember(
	ctx context.Context, method rpc.Method[*protocol.CoordinatorRequest, *protocol.Empty], address string,
	onProgress ProgressFunc,
) error {
	if err := c.checkNewCoordinator(ctx, address); err != nil {
		return err
	}
	defer c.reportProgress(ctx, onProgress, func(status *protocol.ClusterStatus) string {
		for _, coordinator := range status.Coordinators {
			if coordinator.Address == address && coordinator.IsLagUnknown {
				return address + " is catching up, and has acknowledged no log entry yet"
			} else if coordinator.Address == address {
				return fmt.Sprintf("%s is catching up: %d log entries behind", address, coordinator.LagEntries)
			}
		}
		return "adding " + address + " as a learner"
	})()
	_, err := routing.CallLeader(ctx, c.Router, method, &protocol.CoordinatorRequest{Address: address})
	if protocol.GetCode(err) == protocol.Code_UNAVAILABLE { // The leader may have stepped down during the catch-up.
		return fmt.Errorf("%s may have been added as a learner, so repeat the command; %s", address, err.Error())
	} else if err != nil {
		return err
	}
	// Volumes learn of a member from the others, so removing those too early would leave them without a coordinator.
	ctx, cancel := context.WithTimeoutCause(ctx, volumeContactTimeout,
		fmt.Errorf("%s was added, but is not ready to lead", address))
	defer cancel()
	if err := WaitUntil(ctx, func() error { return c.checkVolumesReach(ctx, address) }); err != nil {
		return errors.New(err.Error()) // The code of err may promise that nothing was added.
	}
	return nil
}

// checkNewCoordinator returns nil if a coordinator that can join the cluster is running at address. Any other would
// stay in the group as a learner.
func (c *Client) checkNewCoordinator(ctx context.Context, address string) error {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	timeoutErr := fmt.Errorf("no coordinator is running at %s", address)
	ctx, cancel := context.WithTimeoutCause(ctx, newCoordinatorTimeout, timeoutErr)
	defer cancel()
	var view *protocol.View
	err = WaitUntil(ctx, func() (err error) {
		view, err = protocol.MethodGetView.Call(ctx, c.RPC.GetPeer(address), &protocol.ViewRequest{})
		return err
	})
	if err != nil {
		return err
	}
	if view.ClusterId != 0 && view.ClusterId != status.ClusterId {
		return fmt.Errorf("coordinator %s belongs to cluster %016x, not to %016x; "+
			"start it on an empty directory, with a cluster.json that lists the present coordinators",
			address, view.ClusterId, status.ClusterId)
	}
	return nil
}

// checkVolumesReach returns nil if the coordinator at address hears every volume that the leader hears.
func (c *Client) checkVolumesReach(ctx context.Context, address string) error {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	view, err := protocol.MethodGetView.Call(ctx, c.RPC.GetPeer(address), &protocol.ViewRequest{})
	if err != nil {
		return err
	}
	isHeard := map[protocol.VolumeID]bool{}
	for _, route := range view.Volumes {
		isHeard[route.VolumeId] = route.IsLive
	}
	for _, volume := range status.Volumes {
		if volume.IsLive && !isHeard[volume.Volume.VolumeId] {
			return fmt.Errorf("it receives no heartbeats from volume %s", volume.Volume.Name)
		}
	}
	return nil
}

// RemoveCoordinator removes the coordinator at address from the group.
func (c *Client) RemoveCoordinator(ctx context.Context, address string) error {
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodRemoveCoordinator,
		&protocol.CoordinatorRequest{Address: address})
	return err
}

// TransferLeadership makes the coordinator at address the leader. An empty address selects the follower with the
// least lag here, not on the leader, so that a repeated call cannot hand leadership back.
func (c *Client) TransferLeadership(ctx context.Context, address string) error {
	if address == "" {
		report, err := c.GetReport(ctx)
		if err != nil {
			return err
		}
		followers := slices.DeleteFunc(report.Coordinators, func(other health.CoordinatorReport) bool {
			return other.State != health.StateFollower
		})
		if len(followers) == 0 {
			return fmt.Errorf("leader %s has no healthy follower", report.Leader)
		}
		unknownLag := new(uint64(math.MaxUint64))
		address = slices.MinFunc(followers, func(a, b health.CoordinatorReport) int {
			return cmp.Compare(*cmp.Or(a.LagEntries, unknownLag), *cmp.Or(b.LagEntries, unknownLag))
		}).Address
	}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodTransferLeadership,
		&protocol.CoordinatorRequest{Address: address})
	return err
}
