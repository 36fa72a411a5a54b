package routing

import (
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// voterSearchInterval exceeds an ordinary election, and leaves a call time to use the result.
	voterSearchInterval = 2 * protocol.ElectionTimeout
	// voterSearchVolumeCount volumes include one that has not been lost.
	voterSearchVolumeCount = protocol.VolumeQuorumSize
)

// voterSearch asks volumes for the voters while polls find no leader, because all known coordinators may have been
// replaced while the router was idle. Router.runPolls owns it.
type voterSearch struct {
	lastPollTime, dueTime time.Time
	calls                 []rpc.Call
}

// searchIfDue is called at each poll of r.
func (s *voterSearch) searchIfDue(r *Router) {
	wasIdle := time.Since(s.lastPollTime) > protocol.UnavailableTimeout
	s.lastPollTime = time.Now()
	switch {
	case wasIdle || r.clock.Load().isFresh():
	case s.lastPollTime.Before(s.dueTime):
		return
	default:
		s.startCalls(r)
	}
	s.dueTime = s.lastPollTime.Add(voterSearchInterval)
}

func (s *voterSearch) startCalls(r *Router) {
	for _, call := range s.calls {
		call.Cancel()
	}
	s.calls = nil
	// The order of a map makes each search ask other volumes.
	for _, route := range r.volumes.Load().Routes {
		if len(s.calls) == voterSearchVolumeCount {
			break
		}
		peer := r.rpcClient.GetPeer(route.Address)
		s.calls = append(s.calls,
			protocol.MethodGetMembership.Start(peer, &protocol.GetMembershipRequest{}, nil, r.observeMembership))
	}
}

// observeMembership makes the router poll the voters in report, until a view replaces its members.
func (r *Router) observeMembership(report *protocol.MembershipReport, _ *buffer.Buffer, err error) {
	if err != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range report.Membership.GetApplied().GetVoterAddresses() {
		if r.isOwnCluster(report.Membership.ClusterId) && r.coordinators[address] == nil {
			r.coordinators[address] = r.newCoordinator(address)
			r.RequestViews()
		}
	}
}
