// Package operator implements the client side of cluster administration: the probes behind a status report, and the
// procedures that change volumes and coordinators.
package operator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// statusTimeout bounds a status call, which a paused leader without a successor would hold until it resumes.
const statusTimeout = 10 * time.Second

// Client makes administrative calls to one cluster.
type Client struct {
	RPC    *rpc.Client
	Router *routing.Router

	coordinators []string
	// prober is shared by the clients of all cells.
	prober *routing.VolumeProber
}

// NewClient returns a client that finds the leader through coordinators. It does not dial.
func NewClient(network rpc.Network, coordinators []string) *Client {
	rpcClient := rpc.NewClient(network)
	router := routing.New(rpcClient, coordinators)
	return &Client{RPC: rpcClient, Router: router, coordinators: coordinators, prober: routing.NewVolumeProber(rpcClient)}
}

// GetConfiguredCoordinators returns the argument of NewClient.
func (c *Client) GetConfiguredCoordinators() []string {
	return c.coordinators
}

// Close ends all calls and closes the connections.
func (c *Client) Close() {
	c.Router.Close()
	c.RPC.Close()
}

// GetLeaderStatus returns the leader's knowledge of the cluster. Without a leader, the error has Code_UNAVAILABLE and
// gives the state of each configured coordinator.
func (c *Client) GetLeaderStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	callContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := routing.CallLeader(callContext, c.Router, protocol.MethodGetStatus, &protocol.Empty{})
	if err == nil || ctx.Err() != nil || errors.Is(err, rpc.ErrWrongSecret) {
		return status, err
	}
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "%s", c.describeOutage(ctx))
}

// describeOutage returns the reason why no leader answers, followed by a line for each configured coordinator.
func (c *Client) describeOutage(ctx context.Context) string {
	_, probeErrs := c.probeCoordinators(ctx, c.coordinators, 0)
	var downAddresses []string
	for index, address := range c.coordinators {
		if probeErrs[index] != nil {
			downAddresses = append(downAddresses, address)
		}
	}
	outage := c.diagnoseOutage(ctx, downAddresses)
	lines := []string{"no leader answered; a majority of the coordinators must be running and connected"}
	for index, address := range c.coordinators {
		switch joinError := outage.diagnoses[address].GetJoinError(); {
		case probeErrs[index] != nil:
			lines = append(lines, fmt.Sprintf("%s is down: %v", address, errors.Unwrap(probeErrs[index])))
		case outage.pinErrors[address] != nil:
			lines = append(lines, outage.pinErrors[address].Error())
		case joinError != "":
			lines = append(lines, address+" is running, but cannot join: "+joinError)
			if len(downAddresses) == 0 {
				lines[0] = "no leader answered, although every coordinator is running"
			}
		default:
			lines = append(lines, address+" is running")
		}
	}
	if reason := outage.describeLostWitnesses(); reason != "" {
		lines[0] = "no leader answered: " + reason
	}
	if err := c.Router.GetWrongCellError(); err != nil {
		lines[0] = fmt.Sprint("no leader answered, and a configured coordinator ", err)
	}
	return strings.Join(lines, "\n  ")
}

// CheckWritable returns nil if the cluster accepts puts on at least volumeCount volumes and has witnesses, without
// which a coordinator cannot restart while another is down (R17).
func (c *Client) CheckWritable(ctx context.Context, volumeCount int) error {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	writableCount, hasWitness := 0, false
	for _, volume := range status.Volumes {
		hasWitness = hasWitness || volume.IsWitness
		if volume.IsWritable {
			writableCount++
		}
	}
	if !status.AcceptsPuts || writableCount < volumeCount {
		return fmt.Errorf("%d of %d volumes are writable", writableCount, volumeCount)
	}
	if !hasWitness {
		return fmt.Errorf("leader %s has not selected witnesses", status.LeaderAddress)
	}
	return nil
}
