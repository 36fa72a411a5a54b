package consensus

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	// The identity file is a state file that holds a consensuspb.Identity.
	identityFileName = "identity"
	identityVersion  = 1
)

func (s *storage) getClusterID() protocol.ClusterID {
	return s.cluster.Load().ClusterId
}

// GetClusterID is the ClusterID of GetStatus at the cost of one atomic load.
func (n *Node) GetClusterID() protocol.ClusterID {
	return n.getClusterID()
}

// GetPredecessorIDs returns the clusters that this one has replaced (R17). The result must not be modified.
func (n *Node) GetPredecessorIDs() []protocol.ClusterID {
	return n.cluster.Load().PredecessorClusterIds
}

func (s *storage) isPredecessor(id protocol.ClusterID) bool {
	return slices.Contains(s.cluster.Load().PredecessorClusterIds, id)
}

// ReadIdentity returns the identity in a node's directory.
func ReadIdentity(fs vfs.FS, directory string) (*consensuspb.Identity, error) {
	path := fs.PathJoin(directory, identityFileName)
	content, err := disk.ReadStateFile(fs, path, identityVersion)
	if err != nil {
		return nil, err
	}
	identity := &consensuspb.Identity{}
	if err := identity.UnmarshalVT(content); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return identity, nil
}

func writeIdentity(fs vfs.FS, directory string, identity *consensuspb.Identity) error {
	content, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	return disk.WriteStateFile(fs, fs.PathJoin(directory, identityFileName), identityVersion, content)
}

func (s *storage) loadIdentity() error {
	identity, err := ReadIdentity(s.config.FS, s.config.Directory)
	if errors.Is(err, os.ErrNotExist) {
		s.cluster.Store(&consensuspb.Cluster{InitialMembers: s.config.Peers})
		return nil
	} else if err != nil {
		return err
	}
	if identity.Address != s.config.Address {
		return fmt.Errorf("%s belongs to the coordinator at %s, but this coordinator's address is %s",
			s.config.Directory, identity.Address, s.config.Address)
	}
	s.cluster.Store(identity.Cluster)
	return s.config.Versions.checkSupported(identity.Cluster.GetInitialClusterVersion())
}

// adoptCluster durably makes the node a part of cluster.
func (s *storage) adoptCluster(cluster *consensuspb.Cluster) error {
	if cluster.ClusterId == s.getClusterID() {
		return nil
	}
	if err := s.prepareClusterVersion(cluster.InitialClusterVersion); err != nil {
		return err
	}
	identity := &consensuspb.Identity{Cluster: cluster, Address: s.config.Address}
	if err := writeIdentity(s.config.FS, s.config.Directory, identity); err != nil {
		return err
	}
	s.cluster.Store(cluster)
	s.config.Logger.Info("recorded the cluster ID", "cluster_id", protocol.FormatClusterID(cluster.ClusterId))
	return nil
}

func (s *storage) checkClusterID(clusterID protocol.ClusterID) error {
	if clusterID == 0 || clusterID != s.getClusterID() {
		return fmt.Errorf("request is for cluster %016x, but this coordinator belongs to %016x",
			clusterID, s.getClusterID())
	}
	return nil
}
