package routing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// leaderState is immutable. replaced is closed when the router stores its successor.
type leaderState struct {
	term uint64
	// address is empty while no leader is known.
	address string
	peer    rpc.Peer
	// relay is the follower that peer leads to, or nil if it leads to the leader.
	relay *coordinator
	// hasWrongSecret makes calls fail without waiting for a leader.
	hasWrongSecret bool
	replaced       chan struct{}
}

// memberList is immutable. Its slices are parallel.
type memberList struct {
	addresses         []string
	peers             []rpc.Peer
	healths           []*retry.Health
	pendingReadCounts []*atomic.Int64
	// The non-voting members follow the first votingCount.
	votingCount int
	clusterID   protocol.ClusterID
}

// VolumeTable is an immutable and possibly stale list of the volumes. It is empty until a view has arrived.
type VolumeTable struct {
	ClusterID protocol.ClusterID
	Routes    map[protocol.VolumeID]*protocol.VolumeRoute
	version   uint64
	// The slow nodes come from the same view as Routes.
	slowVolumeIDs            []protocol.VolumeID
	slowCoordinatorAddresses []string
}

// GetClusterVersion returns the version in the latest view, which may precede a raise, or 0 before the first.
func (r *Router) GetClusterVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion(r.clusterVersion.Load())
}

// GetVolumes returns the latest volume table.
func (r *Router) GetVolumes() *VolumeTable {
	return r.volumes.Load()
}

// applyView returns the volumes of view, which omits them if they have t's version.
func (t *VolumeTable) applyView(view *protocol.View) *VolumeTable {
	routes := t.Routes
	if view.VolumesVersion != t.version {
		routes = make(map[protocol.VolumeID]*protocol.VolumeRoute, len(view.Volumes))
		for _, route := range view.Volumes {
			routes[route.VolumeId] = route
		}
	}
	return &VolumeTable{
		ClusterID: view.ClusterId, Routes: routes, version: view.VolumesVersion,
		slowVolumeIDs: view.SlowVolumeIds, slowCoordinatorAddresses: view.SlowCoordinatorAddresses,
	}
}

// ObserveView learns the leader from a view that arrived by other means, such as a heartbeat's reply. It ignores the
// view unless the router has selected its cluster.
func (r *Router) ObserveView(view *protocol.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if view.GetLeaderAddress() != "" && r.isOwnCluster(view.ClusterId) {
		r.observeGroup(view, false)
	}
}

// observeReply returns an error if the coordinator at address, which has sent view, belongs to another cluster or
// is too old.
func (r *Router) observeReply(address string, view *protocol.View, volumes *VolumeTable) error {
	if view.LeaderAddress == "" {
		// The sender may have an old or empty disk.
		return nil
	}
	if max(view.ClusterVersion, view.SupportedVersion) < protocol.MinServingClusterVersion {
		// Such a coordinator would execute requests and ignore their conditions (R18).
		return protocol.Errorf(protocol.Code_NOT_LEADER, "coordinator %s runs an earlier release at cluster version %d: "+
			"install this release on all nodes, and run 'zalstore cluster-version raise'", address, view.ClusterVersion)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.isOwnCluster(view.ClusterId):
	case r.shouldSelectCluster(address, volumes):
		if isUnrivalled, err := r.checkRivals(address, view, volumes); !isUnrivalled {
			return err
		}
		r.selectCluster(view.ClusterId)
	case r.cluster.isSelected:
		return protocol.Errorf(protocol.Code_NOT_LEADER, "coordinator %s belongs to cluster %016x, expected %016x",
			address, view.ClusterId, r.cluster.id)
	default:
		return nil
	}
	if view.Term < r.leader.Load().term && !r.followRollback(address, view) {
		return nil
	}
	r.lowerTermAddresses = nil
	// The leader's table predicts placement, so a follower's is used only while the leader is not heard.
	isFromLeader := view.LeaderAddress == address
	if isFromLeader || !r.clock.Load().isFresh() {
		r.volumes.Store(volumes)
		r.observeCellView(view)
		r.clusterVersion.Store(uint32(view.ClusterVersion))
	}
	r.observeGroup(view, isFromLeader)
	if isFromLeader && r.leader.Load().relay != nil {
		r.setLeader(&leaderState{term: view.Term, address: address, peer: r.getMemberPeer(address)})
	}
	return nil
}

// followRollback records that the coordinator at address has sent a view below the known term. A majority has had that
// term, so once most voters are below it, they were rolled back (R20): the router then forgets the term, and the result
// is true. It requires r.mutex.
func (r *Router) followRollback(address string, view *protocol.View) bool {
	isVoter := slices.Contains(view.CoordinatorAddresses, address) && !slices.Contains(view.NonVotingAddresses, address)
	if isVoter && !slices.Contains(r.lowerTermAddresses, address) {
		r.lowerTermAddresses = append(r.lowerTermAddresses, address)
		r.RequestViews()
	}
	if 2*len(r.lowerTermAddresses) <= len(view.CoordinatorAddresses)-len(view.NonVotingAddresses) {
		return false
	}
	r.clock.Store(nil)
	r.setLeader(&leaderState{})
	return true
}

// observeGroup takes the leader and the members from a view of the own cluster. It requires r.mutex.
func (r *Router) observeGroup(view *protocol.View, isFromLeader bool) {
	// A leader that a call has given up on returns only by naming itself, because followers name a dead one for a
	// while.
	leader := r.leader.Load()
	isNewLeader := view.Term > leader.term || isFromLeader && leader.address == ""
	if isFromLeader {
		r.clock.Store(&clockSample{logTime: view.LogTime, localTime: time.Now()})
	}
	if isFromLeader || isNewLeader {
		// A lagging follower can name a leader that its member list lacks, and only members are polled.
		r.setMembers(append(slices.Clone(view.CoordinatorAddresses), view.LeaderAddress), view.NonVotingAddresses)
	}
	if 0 < leader.term && leader.term < view.Term {
		r.electionTime.Store(new(time.Now()))
	}
	if isNewLeader {
		r.lastLeader.Store(r.coordinators[view.LeaderAddress])
		r.setLeader(&leaderState{
			term: view.Term, address: view.LeaderAddress, peer: r.getMemberPeer(view.LeaderAddress),
		})
	}
}

// HasNewLeader reports whether the requests that waited for an election may still be queued (R24).
func (r *Router) HasNewLeader() bool {
	electionTime := r.electionTime.Load()
	return electionTime != nil && time.Since(*electionTime) < protocol.FailoverBacklogDuration
}

// IsLeaderSilent reports whether calls are waiting for a leader that has failed, or that leaves a poll unanswered.
func (r *Router) IsLeaderSilent() bool {
	leader, last := r.leader.Load(), r.lastLeader.Load()
	if r.delayedCallCount.Load() == 0 || last == nil || leader.relay != nil {
		return false
	}
	silenceStart := last.silenceStart.Load()
	return leader.address == "" || silenceStart != nil && time.Since(*silenceStart) > pollInterval
}

// setLeader requires r.mutex.
func (r *Router) setLeader(leader *leaderState) {
	leader.replaced = make(chan struct{})
	close(r.leader.Swap(leader).replaced)
}

// forgetLeader makes calls wait for the next poll, unless failed has already been replaced.
func (r *Router) forgetLeader(failed *leaderState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader.Load() == failed {
		r.setLeader(&leaderState{term: failed.term})
	}
}

// setMembers requires r.mutex.
func (r *Router) setMembers(addresses, nonVoting []string) {
	// Sorting makes every process send a key's lookups to the same coordinator.
	voting := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool {
		return slices.Contains(nonVoting, address)
	})
	members := &memberList{
		addresses: append(voting, slices.Sorted(slices.Values(nonVoting))...), votingCount: len(voting),
		clusterID: r.cluster.id,
	}
	maps.DeleteFunc(r.coordinators, func(address string, known *coordinator) bool {
		return !known.isConfigured && !slices.Contains(addresses, address)
	})
	for _, address := range members.addresses {
		if r.coordinators[address] == nil {
			r.coordinators[address] = r.newCoordinator(address)
		}
		members.peers = append(members.peers, r.getMemberPeer(address))
		members.healths = append(members.healths, r.coordinators[address].health)
		members.pendingReadCounts = append(members.pendingReadCounts, &r.coordinators[address].pendingReadCount)
	}
	r.members.Store(members)
}

func (r *Router) listCoordinators() []*coordinator {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.coordinators))
}

// recordPollResult concludes that the secret is wrong if a coordinator rejected it and most are unusable. One
// misconfigured coordinator therefore fails no call.
func (r *Router) recordPollResult(target *coordinator, view *protocol.View, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.pollError, target.clusterID = err, view.GetClusterId()
	// A view omits its volumes only if the router knows some, and then lacksVolumes has no effect.
	target.hasPollResult, target.lacksVolumes = true, len(view.GetVolumes()) == 0
	if target.volumes = nil; !target.lacksVolumes && len(r.volumes.Load().Routes) == 0 {
		target.volumes = new(VolumeTable).applyView(view)
	}
	failures := r.listPollErrors()
	hasWrongSecret := 2*len(failures) > len(r.coordinators) && errors.Is(errors.Join(failures...), rpc.ErrWrongSecret)
	if leader := r.leader.Load(); leader.address == "" && leader.hasWrongSecret != hasWrongSecret {
		r.setLeader(&leaderState{term: leader.term, hasWrongSecret: hasWrongSecret})
	}
}

// listPollErrors requires r.mutex.
func (r *Router) listPollErrors() []error {
	var failures []error
	for _, known := range r.coordinators {
		if known.pollError != nil {
			failures = append(failures, known.pollError)
		}
	}
	return failures
}

func (r *Router) newNoLeaderError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failures := r.listPollErrors()
	if len(failures) == 0 {
		return fmt.Errorf("no leader answered within %v", protocol.UnavailableTimeout)
	}
	// The reason for refusing a cluster explains more than a failed connection.
	index := slices.IndexFunc(failures, func(err error) bool { return protocol.GetCode(err) == protocol.Code_NOT_LEADER })
	return fmt.Errorf("no leader answered within %v, and %d of %d coordinators are unreachable: %w",
		protocol.UnavailableTimeout, len(failures), len(r.coordinators), failures[max(index, 0)])
}
