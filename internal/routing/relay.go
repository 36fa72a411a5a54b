package routing

import (
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A router that does not reach the leader sends its calls through a follower that does.

// isSilent reports whether polls have gone unanswered for as long as a dead leader would take to be replaced.
func (c *coordinator) isSilent() bool {
	return c.isSilentSince(time.Now())
}

// isSilentSince reports whether isSilent has been true without interruption since referenceTime.
func (c *coordinator) isSilentSince(referenceTime time.Time) bool {
	return isOverdueAt(c.silenceStart.Load(), referenceTime)
}

// isRelaySilentSince is isSilentSince for the leader's views through c, which may itself answer.
func (c *coordinator) isRelaySilentSince(referenceTime time.Time) bool {
	return isOverdueAt(c.relaySilenceStart.Load(), referenceTime)
}

func isOverdueAt(startTime *time.Time, referenceTime time.Time) bool {
	return startTime != nil && referenceTime.Sub(*startTime) >= protocol.ElectionTimeout
}

// startRelayPoll is separate from the ordinary poll, which must not wait for a leader that is dead.
func (r *Router) startRelayPoll(follower *coordinator) {
	leader := r.lastLeader.Load()
	if leader != nil && leader != follower && leader.isSilent() && !follower.isRelayPolling.Swap(true) {
		r.startRelayRequest(follower, func(*protocol.View, error) { follower.isRelayPolling.Store(false) })
	}
}

// startRelayRequest asks follower for the leader's view, and observes the view before it runs callback.
func (r *Router) startRelayRequest(follower *coordinator, callback func(*protocol.View, error)) rpc.Call {
	known, requestTime := r.volumes.Load(), time.Now()
	request := &protocol.ViewRequest{VolumesVersion: known.version, RequestsRelay: true}
	follower.relaySilenceStart.CompareAndSwap(nil, &requestTime)
	return protocol.MethodGetView.Start(r.GetCoordinatorPeer(follower.address), request, nil,
		func(view *protocol.View, _ *buffer.Buffer, err error) {
			if err == nil && view.IsRelayed {
				follower.relaySilenceStart.Store(nil)
				r.observeRelayedView(follower, view, known.applyView(view), requestTime)
			} else if err == nil {
				err = protocol.NewNotLeaderError()
			}
			callback(view, err)
		})
}

// observeRelayedView ignores view if the leader has answered since requestTime. Over a slow link, the leader is silent
// at the end of every poll, and a change of the route in each round trip would cancel every call before its reply.
func (r *Router) observeRelayedView(
	follower *coordinator, view *protocol.View, volumes *VolumeTable, requestTime time.Time,
) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isOwnCluster(view.ClusterId) || view.Term != r.leader.Load().term ||
		!r.lastLeader.Load().isSilentSince(requestTime) {
		return
	}
	r.volumes.Store(volumes)
	r.observeCellView(view)
	if relay := r.leader.Load().relay; relay == nil || relay.isRelaySilentSince(requestTime) {
		r.setLeader(&leaderState{
			term: view.Term, address: view.LeaderAddress, peer: r.getMemberPeer(follower.address), relay: follower,
		})
	}
	r.observeGroup(view, true)
}

// startLeaderViewRequest asks for the view of leader by the route that its calls take.
func (r *Router) startLeaderViewRequest(leader *leaderState, callback func(*protocol.View, error)) rpc.Call {
	if leader.relay != nil {
		return r.startRelayRequest(leader.relay, callback)
	}
	return r.startViewRequest(leader.address, callback)
}
