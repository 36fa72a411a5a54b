package client

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/zalvora/zalstore/client/internal/chunkcache"
	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/client/internal/splitter"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/spool"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct {
	rpcClient *rpc.Client
	cells     *routing.Cells[*cellClient]
	cache     *chunkcache.Cache
	// The budgets are separate, so that a copy cannot deadlock and neither direction can starve the other.
	uploadBudget    *memory.Budget
	downloadBudget  *memory.Budget
	chunkListBudget *memory.Budget
	allocator       *splitter.Allocator
	spool           *spool.Spool
	admission       *admission.Controller

	observer          callObserver
	objectWriteCounts objectWriteCounts
	busyObjectTurns   admission.Turns
	// writingBytes is the payload of the chunks that have been received and wait for the cluster.
	writingBytes atomic.Int64
	// maxLookupBytes bounds the response to a lookup. Only tests lower it.
	maxLookupBytes    uint32
	unregisterMetrics func()
}

// New returns a client, which the caller must close. It does not wait for the cluster.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, classifyError(ErrInvalidArgument, err)
	}
	clusterID, err := config.parseClusterID()
	if err != nil {
		return nil, classifyError(ErrInvalidArgument, err)
	}
	network, err := config.newNetwork()
	if err != nil {
		return nil, classifyError(ErrInvalidArgument, err)
	}
	bufferBytes := cmp.Or(config.BufferBytes, DefaultBufferBytes)
	rpcClient := rpc.NewClient(network)
	router := routing.New(rpcClient, config.Coordinators)
	router.PinCluster(clusterID)
	home := newCellClient(rpcClient, router, cmp.Or(config.Logger, slog.New(slog.DiscardHandler)))
	home.reader.PreferFailureDomain(config.FailureDomain)
	client := &Client{
		rpcClient:       rpcClient,
		cells:           routing.NewCells(home),
		cache:           chunkcache.New(cmp.Or(config.CacheBytes, DefaultCacheBytes)),
		uploadBudget:    memory.NewBudget(bufferBytes),
		downloadBudget:  memory.NewBudget(bufferBytes),
		chunkListBudget: memory.NewBudget(bufferBytes / chunkListDivisor),
		observer:        callObserver{onCall: config.OnCall},
		maxLookupBytes:  rpc.MaxMessageBytes,
	}
	client.spool = spool.New(config.SpoolDirectory, cmp.Or(config.SpoolBytes, DefaultSpoolBytes))
	client.allocator = splitter.NewAllocator(client.uploadBudget, client.spool)
	client.busyObjectTurns = admission.NewTurns(busyObjectTurnCount)
	client.admission = admission.NewController(admission.Signals{
		AreWriteBuffersFull: client.areWriteBuffersFull, GetSchedulingDelay: config.GetSchedulingDelay,
		HasNewLeader: client.hasNewLeader, IsLeaderSilent: client.isLeaderSilent,
	})
	if err := client.registerMetrics(config.Registerer); err != nil {
		_ = client.Close()
		return nil, fmt.Errorf("register client metrics: %w", err)
	}
	router.RequestViews()
	return client, nil
}

// Close fails the requests in progress and closes all connections. It always returns nil.
func (c *Client) Close() error {
	defer c.cache.Clear()
	for _, cell := range c.cells.ListCells() {
		cell.close()
	}
	c.rpcClient.Close()
	if c.unregisterMetrics != nil {
		c.unregisterMetrics()
	}
	return nil
}
