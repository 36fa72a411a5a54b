package clustertest

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// cellPortCount is the distance between the base ports of two cells.
const cellPortCount = 1000

// Cells is a set of clusters that share a network and a root key, so that they can be the cells of one namespace.
type Cells struct {
	// Fabric is the Fabric of every cell.
	Fabric *rpctest.Fabric
	// Cells is indexed by cell number.
	Cells []*Cluster

	config  Config
	rootKey *chunkcipher.RootKey
}

// StartSeparateCells starts cellCount clusters with config, which do not know of each other, and waits until their
// volumes are writable. They close when the test ends.
func StartSeparateCells(t testing.TB, cellCount int, config Config) *Cells {
	t.Helper()
	longtest.SkipIfShort(t)
	c := &Cells{Fabric: rpctest.NewFabric(), config: config, rootKey: chunkcipher.GenerateRootKey()}
	t.Cleanup(func() { require.NoError(t, c.close()) })
	for range cellCount {
		c.startCell()
	}
	for _, cell := range c.Cells {
		require.NoError(t, cell.WaitUntilWritable(len(cell.Volumes)))
	}
	return c
}

// StartSeparateCell is StartSeparateCells for one further cluster.
func (c *Cells) StartSeparateCell(t testing.TB) *Cluster {
	t.Helper()
	cell := c.startCell()
	require.NoError(t, cell.WaitUntilWritable(len(cell.Volumes)))
	return cell
}

func (c *Cells) startCell() *Cluster {
	cell, config := &Cluster{Fabric: c.Fabric, cell: len(c.Cells), rootKey: c.rootKey}, c.config
	config.BasePort = cmp.Or(config.BasePort, defaultBasePort) + cell.cell*cellPortCount
	cell.startNodes(config)
	c.Cells = append(c.Cells, cell)
	return cell
}

// NewNetwork is Cluster.NewNetwork.
func (c *Cells) NewNetwork(hostName string) rpc.Network {
	return c.Cells[0].NewNetwork(hostName)
}

func (c *Cells) close() error {
	var errs []error
	for _, cell := range c.Cells {
		errs = append(errs, cell.Close())
	}
	return errors.Join(errs...)
}

// KillNodes kills every running node of the cluster.
func (c *Cluster) KillNodes() {
	for _, node := range slices.Concat(c.Coordinators, c.Volumes) {
		if node.cancel != nil {
			node.Kill()
		}
	}
}

// RestartNodes starts every stopped node of the cluster, and waits until all volumes are writable.
func (c *Cluster) RestartNodes() error {
	for _, node := range slices.Concat(c.Coordinators, c.Volumes) {
		if node.cancel == nil {
			node.Start()
		}
	}
	return c.WaitUntilWritable(len(c.Volumes))
}
