package links

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// busyExchangeCount is the number of round trips to each voter per report while the log grows. With 10% of packet loss,
// one report in 200 then misses the loss. An idle cluster makes one, and so does each member to a non-voter.
const busyExchangeCount = 50

// latencyExchange holds what a coordinator learns by fetching the views of the other members: its round trips, their
// latency reports and the leader's lists of slow nodes (R22).
type latencyExchange struct {
	report atomic.Pointer[protocol.CoordinatorLatency]
	// leaderView is the last view that a leader gave of itself. Only its lists of slow nodes are used.
	leaderView atomic.Pointer[protocol.View]
	// slowTransferTime is when this coordinator last gave up leadership for being slow.
	slowTransferTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	peers map[string]*exchangePeer
}

// exchangePeer is guarded by latencyExchange.mutex.
type exchangePeer struct {
	// squareSum, in square seconds, and count describe the round trips that have finished since the last report.
	squareSum, count float64
	// startTime is zero unless a round trip is unfinished. A failed call does not finish it.
	startTime time.Time
	// callTime is the start of the pending call, or zero.
	callTime time.Time
	// lateReplyTime is the time of the last reply that took congestedCallAge or more.
	lateReplyTime time.Time
	report        *protocol.CoordinatorLatency
	// missingVolumeCount is the result of countMissingVolumes for the last view.
	missingVolumeCount int
}

func (p *exchangePeer) getCallAge() time.Duration {
	if p.callTime.IsZero() {
		return 0
	}
	return time.Since(p.callTime)
}

func (p *exchangePeer) addRoundTrip(duration time.Duration) {
	seconds := duration.Seconds()
	p.squareSum, p.count = p.squareSum+seconds*seconds, p.count+1
}

// takeRoundTrip returns the root mean square of the round trips since its last call, including an unfinished one. The
// plain mean would hide the few retransmissions that decide the clients' p99.
func (p *exchangePeer) takeRoundTrip() time.Duration {
	if !p.startTime.IsZero() {
		p.addRoundTrip(time.Since(p.startTime))
	}
	seconds := math.Sqrt(p.squareSum / max(p.count, 1))
	p.squareSum, p.count = 0, 0
	return time.Duration(seconds * float64(time.Second))
}

func (m *Monitor) runLatencyExchange(ctx context.Context) {
	for exchangeCount := 1; ctx.Err() == nil; {
		before := m.config.Node.GetStatus()
		for index := range exchangeCount {
			for _, member := range before.Members {
				if member.Address != m.config.Address && (index == 0 || !member.IsLearner) {
					m.fetchPeerView(member.Address, before.ClusterID)
				}
			}
			async.Sleep(ctx, liveness.LatencyInterval/time.Duration(exchangeCount))
		}
		after := m.config.Node.GetStatus()
		if exchangeCount = 1; after.AppliedIndex > before.AppliedIndex+1 {
			exchangeCount = busyExchangeCount
		}
		logWrite, apply := m.config.Node.TakeMeanDurations()
		transferTime := m.latencies.slowTransferTime.Load()
		m.latencies.report.Store(&protocol.CoordinatorLatency{
			LogWriteMicros: logWrite.Microseconds(), ApplyMicros: apply.Microseconds(),
			RoundTripMicros:   m.latencies.takeMajorityRoundTrip(after).Microseconds(),
			WasSlowLeader:     transferTime != nil && time.Since(*transferTime) < slowLeaderExclusion,
			UnreachableVoters: m.getLinks().listUnreachable(),
		})
		if supervisor := m.config.GetSupervisor(); supervisor != nil {
			supervisor.latencyReports.Notify()
		}
	}
}

func (m *Monitor) fetchPeerView(address string, clusterID protocol.ClusterID) {
	exchange := &m.latencies
	peer := exchange.beginCall(address)
	if peer == nil {
		return
	}
	request := &protocol.ViewRequest{VolumesVersion: m.config.Liveness.GetSnapshot().RoutesVersion}
	protocol.MethodGetView.Start(m.config.RaftClient.GetPeer(address), request, nil,
		func(view *protocol.View, _ *buffer.Buffer, err error) {
			exchange.mutex.Lock()
			defer exchange.mutex.Unlock()
			roundTrip := peer.getCallAge()
			peer.callTime, peer.report = time.Time{}, nil
			if err != nil || view.ClusterId != clusterID {
				return
			}
			if peer.addRoundTrip(roundTrip); roundTrip >= congestedCallAge {
				peer.lateReplyTime = time.Now()
			}
			peer.startTime, peer.report = time.Time{}, view.Latency
			peer.missingVolumeCount = countMissingVolumes(m.config.Liveness.GetSnapshot(), view.Volumes)
			if view.LeaderAddress == address {
				exchange.leaderView.Store(view)
			}
		})
}

// beginCall returns nil while the previous call to address is pending.
func (e *latencyExchange) beginCall(address string) *exchangePeer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer := e.peers[address]
	if peer == nil {
		peer = &exchangePeer{}
		e.peers[address] = peer
	}
	if !peer.callTime.IsZero() {
		return nil
	}
	if peer.callTime = time.Now(); peer.startTime.IsZero() {
		peer.startTime = peer.callTime
	}
	return peer
}

// takeMajorityRoundTrip returns the round trip to the most distant of the nearest majority of the voters.
func (e *latencyExchange) takeMajorityRoundTrip(status consensus.Status) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.peers, func(address string, _ *exchangePeer) bool {
		return !slices.ContainsFunc(status.Members, func(member consensus.Member) bool { return member.Address == address })
	})
	voters := status.ListVoters()
	roundTrips := make([]time.Duration, max(len(voters), 1))
	for index, address := range voters {
		if peer := e.peers[address]; peer != nil {
			roundTrips[index] = peer.takeRoundTrip()
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

// listReports returns the reports and the missingVolumeCount of this coordinator, which has ownAddress, and of the
// members that still answer. For one that keeps a call waiting, the age of that call replaces its outdated report.
func (e *latencyExchange) listReports(ownAddress string) (map[string]*protocol.CoordinatorLatency, map[string]int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reports := map[string]*protocol.CoordinatorLatency{ownAddress: e.report.Load()}
	missingVolumeCounts := map[string]int{ownAddress: 0}
	for address, peer := range e.peers {
		if age := peer.getCallAge(); age >= liveness.LatencyInterval {
			reports[address] = &protocol.CoordinatorLatency{RoundTripMicros: age.Microseconds()}
		} else if peer.report != nil {
			reports[address], missingVolumeCounts[address] = peer.report, peer.missingVolumeCount
		}
	}
	maps.DeleteFunc(reports, func(_ string, report *protocol.CoordinatorLatency) bool { return report == nil })
	return reports, missingVolumeCounts
}

// listUnresponsive returns the members that have not answered for liveness.LatencyInterval.
func (e *latencyExchange) listUnresponsive() (addresses []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for address, peer := range e.peers {
		if !peer.startTime.IsZero() && time.Since(peer.startTime) >= liveness.LatencyInterval {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
