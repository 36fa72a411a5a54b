package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/test/history"
)

const (
	// zonePutPercent is above the usual share, so that a short run has enough puts to reach the limit on waiting writes.
	zonePutPercent  = 40
	zoneObjectBytes = 1000
)

// zoneGateway is a gateway that callers reach even while its zone is cut off from the others.
type zoneGateway struct {
	name  string
	store history.Store
	// isInService means that the load balancer sends it a share of the open loop.
	isInService atomic.Bool
	transport   http.RoundTripper
	// firstFailure is nil unless an attempt has failed, whether or not history.Recorder has repeated it.
	firstFailure atomic.Pointer[error]
}

func (s *simulation) startZoneGateway(ctx context.Context, name, failureDomain string) *zoneGateway {
	host, logger := s.fabric.NewHost(name), s.newLogger(ctx, name)
	goClient := s.newClient(client.Config{Dialer: host, FailureDomain: failureDomain, Logger: logger})
	s.workload.workers.Go(func() {
		defer goClient.Close()
		s.workload.runGateway(ctx, name, host, goClient, logger)
	})
	started := &zoneGateway{name: name, transport: s.workload.s3Transport}
	started.store = s.workload.newS3Store(name, started)
	started.isInService.Store(true)
	return started
}

// RoundTrip ignores the errors of requests that the workload abandons.
func (g *zoneGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.transport.RoundTrip(request)
	failure := err
	if err == nil && response.StatusCode >= http.StatusInternalServerError {
		failure = fmt.Errorf("status %d", response.StatusCode)
	}
	if failure != nil && request.Context().Err() == nil {
		g.firstFailure.CompareAndSwap(nil, new(fmt.Errorf("%s %s failed: %w", request.Method, request.URL, failure)))
	}
	return response, err
}

func (g *zoneGateway) getFailure() error {
	if failure := g.firstFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// zoneLoad is an open loop of new keys through the gateways in service. Beside it, history.Workload contends for
// keys through all gateways, so the checker would find a stale answer from a zone that is cut off.
type zoneLoad struct {
	recorder *history.Recorder
	zones    []*zone
	cancel   context.CancelFunc
	requests sync.WaitGroup

	mutex sync.Mutex
	// storedKeys have been acknowledged, and operations are the finished ones of the open loop.
	storedKeys []string
	operations []history.Operation
}

func (s *simulation) startZoneLoad(zones []*zone, requestsPerSecond int) *zoneLoad {
	ctx, cancel := context.WithCancel(context.Background())
	load := &zoneLoad{recorder: s.recorder, zones: zones, cancel: cancel}
	time.Sleep(time.Second) // The gateways start to listen.
	for _, target := range slices.Repeat(zones, workersPerClient) {
		load.requests.Go(func() { s.workload.requests.RunWorker(ctx, target.gateway.store) })
	}
	load.requests.Go(func() {
		for index := 0; async.Sleep(ctx, time.Second/time.Duration(requestsPerSecond)); index++ {
			load.requests.Go(func() { load.sendRequest(index) })
		}
	})
	return load
}

func (l *zoneLoad) stop() {
	l.cancel()
	l.requests.Wait()
}

func (l *zoneLoad) sendRequest(index int) {
	gateway := l.zones[rand.N(len(l.zones))].gateway
	for !gateway.isInService.Load() {
		gateway = l.zones[rand.N(len(l.zones))].gateway
	}
	l.mutex.Lock()
	keys := l.storedKeys
	l.mutex.Unlock()
	var operation history.Operation
	if len(keys) == 0 || rand.N(100) < zonePutPercent {
		write := history.Write{Key: fmt.Sprint("open-loop/", index)}
		content := history.Content{Seed: uint64(index), Size: zoneObjectBytes}
		operation = l.recorder.Put(context.Background(), gateway.store, write, content)
	} else {
		operation = l.recorder.Get(context.Background(), gateway.store, keys[rand.N(len(keys))], history.Range{})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if operation.Kind == history.KindPut && operation.Outcome == history.OutcomeOK {
		l.storedKeys = append(l.storedKeys, operation.Key)
	}
	l.operations = append(l.operations, operation)
}

// listLatencies covers the requests that were called from startTime until endTime. The load must have stopped.
func (l *zoneLoad) listLatencies(startTime, endTime time.Duration) (gets, puts []time.Duration) {
	for _, operation := range l.operations {
		switch latency := operation.ReturnTime - operation.CallTime; {
		case operation.CallTime < startTime || operation.CallTime >= endTime:
		case operation.Kind == history.KindGet:
			gets = append(gets, latency)
		default:
			puts = append(puts, latency)
		}
	}
	return gets, puts
}

func (l *zoneLoad) checkLimits(startTime, endTime time.Duration) error {
	gets, puts := l.listLatencies(startTime, endTime)
	slices.Sort(gets)
	slices.Sort(puts)
	if get, put := gets[len(gets)*99/100], puts[len(puts)*99/100]; get > getP99Limit || put > putP99Limit {
		return fmt.Errorf("the p99 from %v until %v is %v for gets and %v for puts, expected at most %v and %v",
			startTime, endTime, get, put, getP99Limit, putP99Limit)
	}
	return nil
}
