package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Coordinators of several clusters can answer a router, because clusters may share a secret and reuse addresses. Only
// one of them has the caller's data, and that is the one to which its volumes belong.

// rivalTimeout is how long the first choice of a cluster waits for a configured address that is not its member.
const rivalTimeout = time.Second

// clusterChoice is the cluster to which a router sends its calls.
type clusterChoice struct {
	id         protocol.ClusterID
	isSelected bool
	// isBound means that no view changes id.
	isBound bool
	// rivalDeadline is zero until the first choice has had to wait.
	rivalDeadline time.Time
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

// PinCluster restricts the router to the cluster id and its successors (R17), unless id is 0. It must precede the first
// call.
func (r *Router) PinCluster(id protocol.ClusterID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinnedClusterID = id
}

// PinDeployment makes the router refuse coordinators whose manifest has another deployment ID, unless id is empty or
// PinCluster has a cluster ID. It must precede the first call.
func (r *Router) PinDeployment(id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinnedDeploymentID = id
}

// needsDeployment reports whether only the deployment ID identifies the cluster. It requires r.mutex.
func (r *Router) needsDeployment() bool {
	return r.pinnedDeploymentID != "" && r.pinnedClusterID == 0
}

// checkSender returns an error if the configuration excludes the coordinator at address, which has sent view.
func (r *Router) checkSender(address string, view *protocol.View) error {
	return cmp.Or(r.CheckPin(address, view), r.checkDeployment(address, view), r.checkCell(address, view))
}

func (r *Router) checkDeployment(address string, view *protocol.View) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id := view.DeploymentId
	if !r.needsDeployment() || id == "" || id == r.pinnedDeploymentID || r.isOwnCluster(view.ClusterId) {
		return nil
	}
	return protocol.Errorf(protocol.Code_NOT_LEADER,
		"coordinator %s of cluster %016x has the deployment_id %q, expected the configured %q",
		address, view.ClusterId, id, r.pinnedDeploymentID)
}

// GetPinnedClusterID returns the argument of PinCluster, or 0.
func (r *Router) GetPinnedClusterID() protocol.ClusterID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pinnedClusterID
}

// ClusterDescription is a message in which a coordinator names its cluster.
type ClusterDescription interface {
	GetClusterId() protocol.ClusterID
	GetPredecessorClusterIds() []protocol.ClusterID
}

// CheckPin returns an error if PinCluster has excluded cluster, to which the coordinator at address belongs.
func (r *Router) CheckPin(address string, cluster ClusterDescription) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// An empty coordinator has no ID, and one of an earlier release lists no predecessors.
	id, pin := cluster.GetClusterId(), r.pinnedClusterID
	if pin == 0 || id == 0 || id == pin || r.isOwnCluster(id) || slices.Contains(cluster.GetPredecessorClusterIds(), pin) {
		return nil
	}
	return protocol.Errorf(protocol.Code_NOT_LEADER,
		"coordinator %s belongs to cluster %016x, expected the configured cluster_id %016x or a restore of it",
		address, id, pin)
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
	r.setMembers(nil, nil)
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
		return own.isMostlyIn(candidate, true)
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

// isMostlyIn reports whether other lists most volumes of t with the same disk, or the same ID and address.
func (t *VolumeTable) isMostlyIn(other *VolumeTable, needsLive bool) bool {
	routeByDisk := make(map[uint64]*protocol.VolumeRoute, len(other.Routes))
	for _, route := range other.Routes {
		routeByDisk[route.DiskHash] = route
	}
	delete(routeByDisk, 0)
	count := 0
	for id, route := range t.Routes {
		found := routeByDisk[route.DiskHash]
		if found == nil && other.Routes[id].GetAddress() == route.Address {
			found = other.Routes[id]
		}
		if found != nil && (found.IsLive || found.IsAuditing || !needsLive) {
			count++
		}
	}
	return 2*count > len(t.Routes)
}

// checkRivals reports whether no configured address speaks against the cluster of view, which the coordinator at
// address has sent. It returns an error if only the operator can tell which cluster is meant. It requires r.mutex.
func (r *Router) checkRivals(address string, view *protocol.View, candidate *VolumeTable) (bool, error) {
	if len(r.volumes.Load().Routes) > 0 || len(candidate.Routes) == 0 {
		return true, nil // shouldSelectCluster has compared the clusters.
	}
	for _, other := range r.coordinators {
		switch rival := other.volumes; {
		case !other.isConfigured || other.address == address:
		case !other.hasPollResult && !slices.Contains(view.CoordinatorAddresses, other.address):
			if r.cluster.rivalDeadline.IsZero() {
				r.cluster.rivalDeadline = time.Now().Add(rivalTimeout)
			}
			if time.Now().Before(r.cluster.rivalDeadline) {
				return false, nil
			}
		case rival == nil || rival.ClusterID == candidate.ClusterID || rival.isMostlyIn(candidate, true):
		case candidate.isMostlyIn(rival, true):
			return false, nil // The volumes have moved on, after a restore.
		case !candidate.isMostlyIn(rival, false) && !rival.isMostlyIn(candidate, false):
			return false, protocol.Errorf(protocol.Code_NOT_LEADER,
				"the configured coordinators %s and %s belong to the clusters %016x and %016x, expected one cluster",
				address, other.address, candidate.ClusterID, rival.ClusterID)
		}
	}
	err := r.checkSilentAddresses(address, view)
	return err == nil, err
}

// checkSilentAddresses returns an error unless more configured addresses belong to the cluster of view than are silent
// and unknown to it. Those could be the caller's real cluster, however long they have been silent. None may be
// silent and unknown if the cluster does not confirm the configured deployment ID. It requires r.mutex.
func (r *Router) checkSilentAddresses(address string, view *protocol.View) error {
	members := slices.Concat([]string{address}, view.CoordinatorAddresses, view.InitialCoordinatorAddresses)
	var memberCount int
	var silent []string
	for _, other := range r.coordinators {
		switch {
		case !other.isConfigured:
		case slices.Contains(members, other.address) || other.clusterID == view.ClusterId:
			memberCount++
		case other.clusterID == 0:
			silent = append(silent, other.address)
		}
	}
	isUnconfirmed := r.needsDeployment() && view.DeploymentId == ""
	if len(silent) == 0 || memberCount > len(silent) && !isUnconfirmed {
		return nil
	}
	slices.Sort(silent)
	return protocol.Errorf(protocol.Code_NOT_LEADER,
		"the configured coordinators %q do not answer and are not members of cluster %016x, to which %s belongs; "+
			"start them, or correct the configured addresses", silent, view.ClusterId, address)
}

// getMemberPeer returns the destination for calls that only the own cluster may execute. It requires r.mutex.
func (r *Router) getMemberPeer(address string) rpc.Peer {
	return r.rpcClient.GetPeer(address).WithCluster(uint64(r.cluster.id))
}
