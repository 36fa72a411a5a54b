// Package clustertest runs real coordinators and volumes inside the test process. With the default in-memory network
// and disks it also works in a testing/synctest bubble. It does not import package client, whose tests use it:
//
//	cluster := clustertest.StartForTest(t, clustertest.Config{})
//	store, err := client.New(client.Config{
//		Coordinators: cluster.CoordinatorAddresses, Dialer: cluster.NewNetwork("client"),
//	})

package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/internal/volume"
)

const (
	startTimeout    = time.Minute
	defaultBasePort = 7000
)

// Config configures Start. The zero value selects 3 coordinators and 6 volumes, in memory and without logs.
type Config struct {
	CoordinatorCount, VolumeCount int
	// Network, if not nil, replaces Cluster.Fabric for all nodes.
	Network rpc.Network
	// BasePort is the first of the nodes' consecutive ports on 127.0.0.1.
	BasePort int
	// FS, if not nil, replaces the nodes' own simulated disks. The data directories are then created in Directory.
	FS        disk.FS
	Directory string
	Logger    *slog.Logger
	// InitialVersion, if not nil, is the cluster version at formation. Below protocol.MinServingClusterVersion, the
	// cluster stands in for an earlier release, and serves clients.
	InitialVersion *protocol.ClusterVersion
	// ConfigureCoordinator and ConfigureVolume, if not nil, adjust a node's configuration before each start.
	ConfigureCoordinator func(*coordinator.Config)
	ConfigureVolume      func(*volume.Config)
}

// Cluster is a set of nodes in this process.
type Cluster struct {
	// Fabric injects network faults. Its host names are the nodes' names.
	Fabric                *rpctest.Fabric
	CoordinatorAddresses  []string
	Coordinators, Volumes []*Node

	config Config
	// cell is the index in Cells.Cells.
	cell int
	// rootKey, if not nil, is the one that all cells share.
	rootKey *chunkcipher.RootKey
}

// Node is a coordinator or a volume.
type Node struct {
	// Name is "coordinator-N" or "volume-N", counted from 1. In cell C above 0, it has the prefix "cell-C-".
	Name    string
	Address string
	// FS is a *disktest.FS unless Config.FS is set. It may be replaced while the node is stopped.
	FS            disk.FS
	DataDirectory string

	cluster *Cluster
	run     func(context.Context, *Node) error
	network rpc.Network
	// cancel is nil while the node is stopped.
	cancel context.CancelFunc
	result chan error
}

// Start starts the nodes and waits until every volume is writable.
func Start(config Config) (*Cluster, error) {
	c := StartNodes(config)
	if err := c.WaitUntilWritable(len(c.Volumes)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// StartNodes is Start without the wait.
func StartNodes(config Config) *Cluster {
	c := &Cluster{Fabric: rpctest.NewFabric()}
	c.startNodes(config)
	return c
}

func (c *Cluster) startNodes(config Config) {
	buffer.EnablePoisoning()
	config.BasePort = cmp.Or(config.BasePort, defaultBasePort)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c.config = config
	c.Coordinators = c.newNodes("coordinator", cmp.Or(config.CoordinatorCount, 3), config.BasePort, c.runCoordinator)
	c.Volumes = c.newNodes("volume", cmp.Or(config.VolumeCount, 6), config.BasePort+len(c.Coordinators), c.runVolume)
	for _, node := range c.Coordinators {
		c.CoordinatorAddresses = append(c.CoordinatorAddresses, node.Address)
	}
	for _, node := range slices.Concat(c.Coordinators, c.Volumes) {
		node.Start()
	}
}

// StartForTest is Start for a cluster that closes when the test ends.
func StartForTest(t testing.TB, config Config) *Cluster {
	t.Helper()
	longtest.SkipIfShort(t)
	cluster, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

// Close stops all nodes and returns their errors.
func (c *Cluster) Close() error {
	nodes := slices.Concat(c.Volumes, c.Coordinators)
	for _, node := range nodes {
		if node.cancel != nil {
			node.cancel()
		}
	}
	var errs []error
	for _, node := range nodes {
		errs = append(errs, node.Stop())
	}
	return errors.Join(errs...)
}

// NewNetwork returns the network of a new process, such as a client, on the host hostName.
func (c *Cluster) NewNetwork(hostName string) rpc.Network {
	if c.config.Network != nil {
		return c.config.Network
	}
	return c.Fabric.NewHost(hostName)
}

// NewOperator returns an administrative client, which the caller closes.
func (c *Cluster) NewOperator() *operator.Client {
	return operator.NewClient(c.NewNetwork("operator"), c.CoordinatorAddresses)
}

// WaitUntilWritable waits until the leader accepts puts on at least volumeCount volumes.
func (c *Cluster) WaitUntilWritable(volumeCount int) error {
	admin := c.NewOperator()
	defer admin.Close()
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	return operator.WaitUntil(ctx, func() error { return admin.CheckWritable(ctx, volumeCount) })
}

// FindLeader returns the coordinator that answers as the leader.
func (c *Cluster) FindLeader(ctx context.Context) (*Node, error) {
	admin := c.NewOperator()
	defer admin.Close()
	status, err := admin.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	return c.Coordinators[slices.Index(c.CoordinatorAddresses, status.LeaderAddress)], nil
}

func (c *Cluster) newNodes(role string, count, firstPort int, run func(context.Context, *Node) error) []*Node {
	nodes := make([]*Node, count)
	for index := range nodes {
		name := manifest.FormatNodeName(c.cell, manifest.Role(role), index+1)
		nodes[index] = &Node{
			Name: name, Address: fmt.Sprintf("127.0.0.1:%d", firstPort+index), FS: cmp.Or[disk.FS](c.config.FS, disktest.New()),
			DataDirectory: filepath.Join(cmp.Or(c.config.Directory, "/"), name), cluster: c, run: run,
		}
	}
	return nodes
}

func (c *Cluster) runCoordinator(ctx context.Context, node *Node) error {
	config := coordinator.Config{
		FS: node.FS, DataDirectory: node.DataDirectory, Network: node.network, ListenAddress: node.Address,
		Peers: c.CoordinatorAddresses, CacheBytes: 8 << 20, Logger: c.config.Logger.With("node", node.Name),
		RootKey: c.rootKey,
	}
	if version := c.config.InitialVersion; version != nil {
		config.Versions.Initial, config.ServesBeforeRaise = version, *version < protocol.MinServingClusterVersion
	}
	if c.config.ConfigureCoordinator != nil {
		c.config.ConfigureCoordinator(&config)
	}
	return coordinator.Run(ctx, config)
}

func (c *Cluster) runVolume(ctx context.Context, node *Node) error {
	config := volume.Config{
		FS: node.FS, DataDirectory: node.DataDirectory, Network: node.network, ListenAddress: node.Address,
		Coordinators: c.CoordinatorAddresses, Name: node.Name, Logger: c.config.Logger.With("node", node.Name),
	}
	if c.config.ConfigureVolume != nil {
		c.config.ConfigureVolume(&config)
	}
	return volume.Run(ctx, config)
}

// Start runs a stopped node. It does not wait until the node is ready.
func (n *Node) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	n.network, n.cancel, n.result = n.cluster.NewNetwork(n.Name), cancel, make(chan error, 1)
	go func() { n.result <- n.run(ctx, n) }()
}

// Stop shuts the node down gracefully, if it is running, and returns the error with which it ended.
func (n *Node) Stop() error {
	if n.cancel == nil {
		return nil
	}
	n.cancel()
	n.cancel = nil
	if err := <-n.result; err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// Kill resets the node's connections on Cluster.Fabric and then stops it, so that its peers see a crash.
func (n *Node) Kill() {
	n.network.(*rpctest.Host).Crash()
	_ = n.Stop() // The node may report its closed listener.
}
