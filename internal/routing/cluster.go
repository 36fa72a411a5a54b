package routing

import (
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Coordinators of several clusters can answer a router, because clusters may share a secret and reuse addresses. Only
// one of them has the caller's data, and that is the one to which its volumes belong.

// clusterChoice is the cluster to which a router sends its calls.
type clusterChoice struct {
	id         protocol.ClusterID
	isSelected bool
	// isBound means that no view changes id.
	isBound bool
}

// BindCluster restricts the router to one cluster, for a caller that has the ID on its disk.
func (r *Router) BindCluster(id protocol.ClusterID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isOwnCluster(id) {
		r.selectCluster(id)
	}
	r.cluster.isBound = true
}

// isOwnCluster requires r.mutex.
func (r *Router) isOwnCluster(id protocol.ClusterID) bool {
	return r.cluster.isSelected && r.cluster.id == id
}

// selectCluster discards what the router knows of its previous cluster. It requires r.mutex.
func (r *Router) selectCluster(id protocol.ClusterID) {
	r.cluster = clusterChoice{id: id, isSelected: true}
	r.clock.Store(nil)
	r.volumes.Store(&VolumeTable{})
	r.setMembers(nil)
	r.setLeader(&leaderState{})
}

// shouldSelectCluster reports whether to change to the cluster that has the given volumes, as the coordinator at
// address reports them. It requires r.mutex.
func (r *Router) shouldSelectCluster(address string, candidate *VolumeTable) bool {
	own := r.volumes.Load()
	switch {
	case r.cluster.isBound:
		return false
	case len(own.Routes) > 0:
		// After a restore the operator moves the volumes. Most of them are live in at most one cluster.
		movedCount := 0
		for id, route := range own.Routes {
			if moved := candidate.Routes[id]; moved.GetIsLive() && moved.Address == route.Address {
				movedCount++
			}
		}
		return 2*movedCount > len(own.Routes)
	case len(candidate.Routes) > 0:
		return true
	default:
		// An empty cluster would report every key as absent, so any other takes precedence.
		for _, other := range r.coordinators {
			if other.address != address && !other.lacksVolumes {
				return false
			}
		}
		return !r.cluster.isSelected
	}
}

// getMemberPeer returns the destination for calls that only the own cluster may execute. It requires r.mutex.
func (r *Router) getMemberPeer(address string) rpc.Peer {
	return r.rpcClient.GetPeer(address).WithCluster(uint64(r.cluster.id))
}
