package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// formationDelay gives the volumes of an existing cluster time to name it before a new one is formed.
const formationDelay = 2 * protocol.HeartbeatInterval

// resolveCluster returns nil once the node belongs to a cluster that is known to be formed. A member is bound to its
// cluster ID from its first term on. Until then it may exchange the ID, so an interrupted formation always resumes.
func (j *joiner) resolveCluster(received reports) error {
	boundClusters, boundCounts := map[protocol.ClusterID]*consensuspb.Cluster{}, map[protocol.ClusterID]int{}
	for _, report := range received {
		if clusterID := report.GetCluster().GetClusterId(); clusterID != 0 && report.Term > 0 {
			boundClusters[clusterID] = report.Cluster
			boundCounts[clusterID]++
		}
	}
	if j.log.GetState().Term > 0 {
		for clusterID, count := range boundCounts {
			if clusterID != j.getClusterID() && count > len(j.addresses)/2 {
				return fmt.Errorf("%s belongs to another cluster: it has cluster ID %016x, but the coordinators %q have %016x",
					j.config.Directory, j.getClusterID(), j.addresses, clusterID)
			}
		}
		return nil
	}
	if len(boundClusters) > 1 {
		return newRetryableError("the coordinators %q belong to %d different clusters", j.addresses, len(boundClusters))
	}
	for _, cluster := range boundClusters {
		return j.adoptCluster(cluster)
	}
	return j.formCluster(received)
}

// formCluster advances the formation (R16), and returns nil once every initial member has recorded the same ID.
func (j *joiner) formCluster(received reports) error {
	if err := j.checkFormation(received); err != nil {
		return err
	}
	if err := j.adoptCluster(j.selectCluster(received)); err != nil {
		return err
	}
	hasRecordedID := func(address string) bool {
		return address == j.config.Address || received[address].Cluster.ClusterId == j.getClusterID()
	}
	if j.getClusterID() == 0 || !quorum.HoldsForAll(j.config.Peers, hasRecordedID) {
		return newRetryableError("the coordinators %q are forming a new cluster", j.config.Peers)
	}
	return nil
}

func (j *joiner) checkFormation(received reports) error {
	if !slices.Contains(j.config.Peers, j.config.Address) {
		return newRetryableError("none of the coordinators %q belongs to a cluster that this one could join",
			j.config.Peers)
	}
	volumeClusterID := j.config.GetVolumeClusterID()
	for _, address := range removeAddress(j.config.Peers, j.config.Address) {
		report, ok := received[address]
		if !ok {
			return newRetryableError("a new cluster needs every coordinator, but %s is unreachable", address)
		}
		if members := report.GetCluster().GetInitialMembers(); !slices.Equal(members, j.config.Peers) {
			return newRetryableError("coordinator %s has the peers %q, but this one has %q",
				address, members, j.config.Peers)
		}
		volumeClusterID = max(volumeClusterID, report.VolumeClusterId)
	}
	if volumeClusterID != 0 {
		return newRetryableError("every coordinator is empty, but a volume, another cell or cluster.json names "+
			"cluster %016x, so no new cluster is formed", volumeClusterID)
	}
	// An existing cluster can have any size, so this is checked only now.
	if count := len(j.config.Peers); !slices.Contains([]int{1, 3, 5}, count) {
		return fmt.Errorf("a cluster starts with 1, 3 or 5 coordinators, but peers has %d addresses", count)
	}
	return nil
}

// selectCluster returns the cluster to record, whose ID may still be 0. The member with the lowest address decides.
func (j *joiner) selectCluster(received reports) *consensuspb.Cluster {
	own, founder := j.cluster.Load(), j.config.Peers[0]
	if founder != j.config.Address {
		if cluster := received[founder].Cluster; cluster.ClusterId != 0 {
			return cluster
		}
		return own
	}
	if own.ClusterId != 0 {
		return own
	}
	for _, address := range j.config.Peers[1:] {
		if cluster := received[address].Cluster; cluster.ClusterId != 0 {
			return cluster
		}
	}
	if time.Since(j.startTime) < formationDelay {
		return own
	}
	version := j.config.Versions.getInitial()
	for _, address := range j.config.Peers[1:] {
		version = min(version, received[address].SupportedVersion)
	}
	clusterID := protocol.ClusterID(consensuspb.GenerateID())
	return &consensuspb.Cluster{ClusterId: clusterID, InitialMembers: j.config.Peers, InitialClusterVersion: version}
}
