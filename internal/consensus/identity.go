package consensus

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// The identity file is a state file that holds a consensuspb.Identity.
	identityFileName = "identity"
	identityVersion  = 1
)

func (n *Node) getClusterID() protocol.ClusterID {
	return n.cluster.Load().ClusterId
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

func (n *Node) loadIdentity() error {
	identity, err := ReadIdentity(n.config.FS, n.config.Directory)
	if errors.Is(err, os.ErrNotExist) {
		n.cluster.Store(&consensuspb.Cluster{InitialMembers: n.config.Peers})
		return nil
	} else if err != nil {
		return err
	}
	if identity.Address != n.config.Address {
		return fmt.Errorf("%s belongs to the coordinator at %s, but this coordinator's address is %s", n.config.Directory, identity.Address, n.config.Address)
	}
	n.cluster.Store(identity.Cluster)
	return n.config.Versions.checkSupported(identity.Cluster.GetInitialClusterVersion())
}

// adoptCluster durably makes the node a part of cluster.
func (n *Node) adoptCluster(cluster *consensuspb.Cluster) error {
	if cluster.ClusterId == n.getClusterID() {
		return nil
	}
	if err := n.prepareClusterVersion(cluster.InitialClusterVersion); err != nil {
		return err
	}
	content, err := (&consensuspb.Identity{Cluster: cluster, Address: n.config.Address}).MarshalVT()
	if err != nil {
		return err
	}
	if err := disk.WriteStateFile(n.config.FS, n.getPath(identityFileName), identityVersion, content); err != nil {
		return err
	}
	n.cluster.Store(cluster)
	n.config.Logger.Info("recorded the cluster ID", "cluster_id", protocol.FormatClusterID(cluster.ClusterId))
	return nil
}

func (n *Node) checkClusterID(clusterID protocol.ClusterID) error {
	if clusterID == 0 || clusterID != n.getClusterID() {
		return fmt.Errorf("request is for cluster %016x, but this coordinator belongs to %016x", clusterID, n.getClusterID())
	}
	return nil
}
