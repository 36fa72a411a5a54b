package simulation

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/history"
)

const (
	bucket           = "photos"
	workersPerClient = 2
	maxBurstRequests = 8
)

// workload runs history.Workload and multipart uploads through client processes that keep crashing.
type workload struct {
	cluster   *cluster
	requests  history.Workload
	hosts     []*clientHost
	workers   sync.WaitGroup
	isRunning atomic.Bool
	// rotation selects the host of each call that may go through any client.
	rotation atomic.Uint64
	// storeCount alternates the workers between the Go client and S3.
	storeCount  atomic.Uint64
	accessKey   client.AccessKey
	s3Transport *http.Transport
}

type clientHost struct {
	name string
	// client belongs to the latest process on the host.
	client atomic.Pointer[client.Client]
	// s3Store calls the gateway of that process.
	s3Store history.Store
}

func newWorkload(c *cluster, recorder *history.Recorder, random generator) *workload {
	w := &workload{cluster: c, requests: history.Workload{
		Recorder: recorder, Seed: random.Uint64(), ThinkTime: c.ThinkTime, LargeWriteInterval: c.LargeWriteInterval,
		UsesVersions: c.UsesVersions,
	}, s3Transport: newS3Transport(c.fabric)}
	if c.UsesStripes {
		w.requests.MinContentBytes = protocol.MinStripedChunkBytes
	}
	c.fabric.SetDelay(s3HostName, rpctest.AnyHost, c.MaxNetworkDelay/2)
	for index := range c.ClientCount {
		host := &clientHost{name: formatName("client", index+1)}
		host.s3Store = w.newS3Store(host.name, w.s3Transport)
		c.setBaseDelay(host.name, random)
		w.hosts = append(w.hosts, host)
	}
	return w
}

// start sends requests until ctx is done. The caller then calls wait.
func (w *workload) start(ctx context.Context, random generator) {
	for _, host := range w.hosts {
		w.startClientProcess(ctx, host, random.fork())
	}
	uploadRandom := random.fork()
	w.workers.Go(func() { w.runUploads(ctx, uploadRandom) })
	w.isRunning.Store(true)
}

// wait must not be concurrent with startBurst.
func (w *workload) wait() {
	w.isRunning.Store(false)
	w.workers.Wait()
	w.s3Transport.CloseIdleConnections()
}

// startClientProcess starts a client that crashes after a random number of network writes, and so at any step of a
// request. Its successor starts at once.
func (w *workload) startClientProcess(ctx context.Context, host *clientHost, random generator) {
	processContext, cancel := context.WithCancel(ctx)
	logger := w.cluster.newLogger(processContext, host.name)
	dialer := &crashingDialer{host: w.cluster.fabric.NewHost(host.name), onCrash: func() {
		logger.Info("client crashed")
		cancel()
	}}
	dialer.remainingWriteCount.Store(drawLogUniform[int64](random, 10, 2000))
	registry := prometheus.NewRegistry()
	started := w.cluster.newClient(client.Config{
		Dialer: dialer, CacheBytes: w.cluster.ClientCacheBytes, BufferBytes: w.cluster.ClientBufferBytes, Logger: logger,
		Registerer: registry,
	})
	host.client.Store(started)
	w.workers.Go(func() {
		defer started.Close()
		var workers sync.WaitGroup
		defer workers.Wait()
		if w.cluster.HasGateways {
			workers.Go(func() { w.runGateway(processContext, host.name, dialer.host, started, logger) })
		}
		async.Sleep(processContext, time.Millisecond) // The other hosts get their first clients meanwhile.
		for range workersPerClient {
			workers.Go(func() { w.requests.RunWorker(processContext, w.newStore(host, started)) })
		}
		<-processContext.Done()
		if w.cluster.countMetrics(registry); ctx.Err() == nil {
			w.startClientProcess(ctx, host, random)
			_ = started.Close() // It never fails.
		}
	})
}

// startBurst starts several requests at once, so that a fault finds some in progress.
func (w *workload) startBurst(random generator) {
	requestCount := random.IntN(maxBurstRequests + 1)
	if !w.isRunning.Load() {
		return
	}
	for range requestCount {
		w.workers.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Nanosecond)
			defer cancel()
			w.requests.RunWorker(ctx, w.newStore(w.selectHost(), w.selectClient()))
		})
	}
}

func (w *workload) selectHost() *clientHost {
	return w.hosts[w.rotation.Add(1)%uint64(len(w.hosts))]
}

func (w *workload) selectClient() *client.Client {
	return w.selectHost().client.Load()
}

func (w *workload) selectStore() history.Store {
	return history.NewClientStore(w.selectClient(), bucket)
}

// newStore returns the store of one worker, which reads through goClient or through the gateway of host.
func (w *workload) newStore(host *clientHost, goClient *client.Client) history.Store {
	if w.cluster.HasGateways && w.storeCount.Add(1)%2 == 0 {
		return balancedStore{Store: host.s3Store, selectStore: func() history.Store { return w.selectHost().s3Store }}
	}
	return balancedStore{Store: history.NewClientStore(goClient, bucket), selectStore: w.selectStore}
}

// balancedStore sends each attempt of a put or a delete through the next client, as a load balancer does.
type balancedStore struct {
	history.Store
	selectStore func() history.Store
}

func (s balancedStore) Put(ctx context.Context, write history.Write, data []byte) (string, error) {
	return s.selectStore().Put(ctx, write, data)
}

func (s balancedStore) Delete(ctx context.Context, write history.Write) (string, error) {
	return s.selectStore().Delete(ctx, write)
}

type crashingDialer struct {
	host                *rpctest.Host
	remainingWriteCount atomic.Int64
	onCrash             func()
}

func (d *crashingDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := d.host.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return crashingConnection{Conn: connection, dialer: d}, nil
}

type crashingConnection struct {
	net.Conn
	dialer *crashingDialer
}

func (c crashingConnection) Write(data []byte) (int, error) {
	if c.dialer.remainingWriteCount.Add(-1) == 0 {
		c.dialer.host.Crash()
		c.dialer.onCrash()
	}
	return c.Conn.Write(data)
}
