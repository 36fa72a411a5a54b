package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/test/history"
)

// cluster holds connections that last until the process exits.
type cluster struct {
	cells    *operator.Cells
	goClient *client.Client
	recorder *history.Recorder
	buckets  []*bucket
}

// connectToCluster waits until the cluster accepts puts, and creates the bucket that needs no cluster version.
func connectToCluster(ctx context.Context) (*cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, *recoveryTimeout)
	defer cancel()
	secret, err := rpc.ReadSecretFile(*secretFile)
	if err != nil {
		return nil, err
	}
	network, err := rpc.NewTLSNetwork(secret)
	if err != nil {
		return nil, err
	}
	coordinators := strings.Split(*coordinatorAddresses, ",")
	c := &cluster{cells: operator.NewCells(network, []routing.Seed{{Addresses: coordinators}})}
	c.goClient, err = client.New(client.Config{
		Coordinators: coordinators, Dialer: network, CacheBytes: client.CacheDisabled,
	})
	if err != nil {
		return nil, err
	}
	err = operator.WaitUntil(ctx, func() error {
		return c.cells.GetFirstCell().CheckWritable(ctx, protocol.ReplicaCount)
	})
	if err != nil {
		return nil, err
	}
	c.recorder = history.NewRecorder()
	c.recorder.MovesSlots = *movesSlots
	log.Printf("the history's times count from %s", time.Now().Format(time.RFC3339Nano))
	plain, err := c.createBucket(ctx, "plain/", client.Grant{CanWrite: true})
	c.buckets = []*bucket{plain}
	return c, err
}

func (c *cluster) runWorkload(ctx context.Context) error {
	ctx, stopSignals := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	ctx, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	var workers sync.WaitGroup
	c.buckets[0].startWorkers(ctx, &workers, *workerCount)
	for index := range *conversionWorkerCount {
		plain := c.buckets[0]
		workers.Go(func() { plain.workload.RunConversionWorker(ctx, plain.stores[index%len(plain.stores)]) })
	}
	err := c.startExpiringBuckets(ctx, &workers)
	workers.Wait()
	log.Print("workload ended")
	return err
}

func (c *cluster) startExpiringBuckets(ctx context.Context, workers *sync.WaitGroup) error {
	if *featureWorkerCount == 0 {
		log.Print("versions, expiry and feeds are NOT checked: they need -feature-workers")
		return nil
	}
	for index, prefix := range []string{"unversioned/", "versioned/"} {
		created, err := c.createBucket(ctx, prefix, client.Grant{Actions: client.AllActions})
		if err != nil {
			return err
		}
		if err := created.enableExpiryAndFeed(ctx); err != nil {
			return err
		}
		created.workload.UsesVersions, c.buckets = index == 1, append(c.buckets, created)
		created.startWorkers(ctx, workers, *featureWorkerCount)
	}
	return nil
}

func (c *cluster) checkRecovery(ctx context.Context) error {
	err := c.waitForEndState(ctx)
	log.Print("reading all keys")
	for _, bucket := range c.buckets {
		err = errors.Join(err, c.recorder.ReadAllKeys(ctx, bucket.directStore, bucket.workload.Prefix))
	}
	return err
}

func (c *cluster) waitForEndState(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, *recoveryTimeout)
	defer cancel()
	for _, bucket := range c.buckets {
		err = errors.Join(err, bucket.finishExpiryAndFeed(ctx))
	}
	if err != nil || *skipsEndState {
		return err
	}
	return operator.WaitUntil(ctx, func() (err error) {
		for _, bucket := range c.buckets {
			err = errors.Join(err, history.AbortOpenUploads(ctx, c.goClient, bucket.name))
		}
		// The probe discovers the cells that were added during the workload.
		if _, probeErr := c.cells.ProbeAllCells(ctx); probeErr != nil {
			return probeErr
		}
		for _, cell := range c.cells.ListCells(ctx) {
			if cellErr := history.CheckEndState(ctx, cell.Client); cellErr != nil {
				time.Sleep(time.Second) // Each check looks up every key.
				return errors.Join(err, fmt.Errorf("cell %d: %w", cell.Number, cellErr))
			}
			log.Printf("cell %d has reached its end state", cell.Number)
		}
		return err
	})
}
