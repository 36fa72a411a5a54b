package clustertest

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/chunkstore"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume"
)

// LoseReplicas restarts the volume at address without the replicas ids, in a way that neither it nor a coordinator
// notices. No request can do that to a live replica (R20). All volumes must be writable before the call.
func (c *Cluster) LoseReplicas(address string, ids ...protocol.TransactionID) error {
	for _, node := range c.Volumes {
		if node.Address != address {
			continue
		}
		if err := errors.Join(node.Stop(), node.removeReplicas(ids)); err != nil {
			return err
		}
		node.Start()
		// The leader counts the stopped process as writable until its next tick.
		time.Sleep(protocol.HeartbeatInterval)
	}
	return c.WaitUntilWritable(len(c.Volumes))
}

func (n *Node) removeReplicas(ids []protocol.TransactionID) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	store, err := chunkstore.Open(ctx, chunkstore.Options{
		FS: n.FS, Directory: n.FS.PathJoin(n.DataDirectory, volume.StoreDirectoryName), Logger: n.cluster.config.Logger,
	})
	if err != nil {
		return err
	}
	var running errgroup.Group
	running.Go(func() error { return store.Run(ctx) })
	store.Remove(ids)
	err = store.Sync(ctx)
	cancel()
	return errors.Join(err, running.Wait(), store.Close())
}
