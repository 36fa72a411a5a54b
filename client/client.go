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
	"github.com/zalvora/zalstore/internal/base/stripecode"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct {
	rpcClient *rpc.Client
	cells     *routing.Cells[*cellClient]
	// cellCount is the number of cellClients that have been created.
	cellCount atomic.Uint32
	// keyListGuard is nil unless AccessKeyMirror.GuardCells has been called.
	keyListGuard atomic.Pointer[revocationWatcher]
	cache        *chunkcache.Cache
	// The budgets are separate, so that a copy cannot deadlock and neither direction can starve the other.
	uploadBudget    *memory.Budget
	downloadBudget  *memory.Budget
	chunkListBudget *memory.Budget
	allocator       *splitter.Allocator
	spool           *spool.Spool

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
	if err := stripecode.CheckGoldenVectors(); err != nil {
		return nil, err
	}
	seeds, err := config.listSeeds()
	if err != nil {
		return nil, classifyError(ErrInvalidArgument, err)
	}
	network, err := config.newNetwork()
	if err != nil {
		return nil, classifyError(ErrInvalidArgument, err)
	}
	bufferBytes := cmp.Or(config.BufferBytes, DefaultBufferBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	client := &Client{
		rpcClient:       rpc.NewClient(network),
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
	client.cells = routing.NewCells(client.rpcClient, seeds, func(router *routing.Router) *cellClient {
		return client.newCellClient(router, &config)
	})
	go client.cells.RefreshMap()
	if err := client.registerMetrics(config.Registerer); err != nil {
		_ = client.Close()
		return nil, fmt.Errorf("register client metrics: %w", err)
	}
	return client, nil
}

// Close fails the requests in progress and closes all connections. It always returns nil.
func (c *Client) Close() error {
	defer c.cache.Clear()
	for _, cell := range c.cells.Close() {
		cell.writer.Close()
	}
	c.rpcClient.Close()
	if c.unregisterMetrics != nil {
		c.unregisterMetrics()
	}
	return nil
}
