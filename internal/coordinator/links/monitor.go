// Package links measures how well the coordinators reach each other and the volumes, and moves leadership away from a
// coordinator that is slow or cut off (R22). Every coordinator runs a Monitor, and the leader a Supervisor as well.
package links

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config holds the dependencies of a Monitor.
type Config struct {
	// Address is the advertised address of this coordinator.
	Address  string
	Network  rpc.Network
	Node     *consensus.Node
	Liveness *liveness.Tracker
	Client   *rpc.Client
	// RaftClient measures round trips, which so include the queues and retransmissions that Raft's messages meet.
	RaftClient *rpc.Client
	// GetSupervisor returns nil unless this coordinator leads.
	GetSupervisor func() *Supervisor
	Logger        *slog.Logger
}

// Monitor watches the links of one coordinator. It is safe for concurrent use.
type Monitor struct {
	config    Config
	latencies latencyExchange
	links     atomic.Pointer[linkState]
}

// NewMonitor returns a Monitor that has no measurements until it runs.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, latencies: latencyExchange{peers: map[string]*exchangePeer{}}}
}

// Run measures the links until ctx is done.
func (m *Monitor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { m.runLatencyExchange(ctx) })
	tasks.Go(func() { m.runLinkProbes(ctx) })
	tasks.Go(func() { m.ignoreCongestedLeaders(ctx) })
	tasks.Go(func() { m.config.Client.KeepHostsResolved(ctx, m.listNodeAddresses) })
	tasks.Wait()
}

// listNodeAddresses returns the nodes that this coordinator would call as a candidate or the leader.
func (m *Monitor) listNodeAddresses() (addresses []string) {
	for _, member := range m.config.Node.GetStatus().Members {
		addresses = append(addresses, member.Address)
	}
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		addresses = append(addresses, volume.Address)
	}
	return addresses
}
