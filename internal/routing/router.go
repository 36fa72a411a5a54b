package routing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	// pollInterval is the least time between two view requests to one coordinator.
	pollInterval      = 20 * time.Millisecond
	suspicionDuration = 250 * time.Millisecond
)

// ErrClosed is wrapped by the error of a call through a closed Router.
var ErrClosed = errors.New("router is closed")

// Router tracks the leader, the coordinators and the volumes of a cluster. It polls the coordinators only while a
// call is delayed or after RequestViews, so an idle Router sends nothing.
type Router struct {
	rpcClient           *rpc.Client
	configuredAddresses []string
	hedger              retry.Hedger
	waiters             retry.WaiterPool
	// lookupHedger keeps the latency of lookups apart from that of listings.
	lookupHedger retry.Hedger
	rounds       roundQueue
	// lastRefreshTime is when a lookup last requested views, in Unix nanoseconds.
	lastRefreshTime atomic.Int64

	// mutex serializes the writers of the following fields. Calls read the atomic ones without it.
	mutex sync.Mutex
	// coordinators holds the configured addresses and the current members.
	coordinators map[string]*coordinator
	cluster      clusterChoice
	// pinnedClusterID is the argument of PinCluster.
	pinnedClusterID protocol.ClusterID
	// pinnedDeploymentID is the argument of PinDeployment.
	pinnedDeploymentID string
	// lowerTermAddresses holds the voters that have sent a view below the known term since the last view of that term.
	lowerTermAddresses []string
	// members is empty until a view of the selected cluster has arrived.
	members atomic.Pointer[memberList]
	leader  atomic.Pointer[leaderState]
	clock   atomic.Pointer[clockSample]
	volumes atomic.Pointer[VolumeTable]
	// cellView comes from the same view as volumes, and is nil before the first.
	cellView atomic.Pointer[cellView]
	// checkCellView, if not nil, refuses the views of all cells but one. The router's calls name that cell's cluster ID.
	checkCellView func(*protocol.View) error
	// wrongCellError is nil until PinCell has refused a view.
	wrongCellError atomic.Pointer[error]
	// onCellViewChange, if not nil, must not block or call the router.
	onCellViewChange func()
	// lastLeader is the leader of the latest known term, even after calls have given up on it.
	lastLeader atomic.Pointer[coordinator]
	// electionTime is when the router last saw one term succeed another, or nil.
	electionTime atomic.Pointer[time.Time]

	// clusterVersion comes from the same view as volumes.
	clusterVersion atomic.Uint32
	// writeWindow is the time.Duration in the latest reply to Begin.
	writeWindow atomic.Int64

	delayedCallCount atomic.Int64
	pollRequests     async.Signal
	closed           <-chan struct{}
	cancel           context.CancelFunc
	goroutines       sync.WaitGroup
}

type coordinator struct {
	isPolling, isRelayPolling atomic.Bool
	// silenceStart is the start of the first poll since the last one that succeeded, or nil.
	silenceStart atomic.Pointer[time.Time]
	// relaySilenceStart is the same for requests for the leader's view.
	relaySilenceStart atomic.Pointer[time.Time]
	address           string
	health            *retry.Health
	isConfigured      bool
	// pendingReadCount is the number of unfinished reads that went to this coordinator first.
	pendingReadCount atomic.Int64
	// pollError is the result of the last poll. Router.mutex guards it.
	pollError error
	// lacksVolumes means that the last poll failed or showed a cluster without volumes. Router.mutex guards it.
	lacksVolumes bool
	// hasPollResult and volumes, which that poll listed, serve the first choice of a cluster. Router.mutex guards them.
	hasPollResult bool
	volumes       *VolumeTable
	// clusterID is that of the last poll, or 0 if it failed. Router.mutex guards it.
	clusterID protocol.ClusterID
}

// New returns a router that starts from addresses, of which there must be at least one. It does not dial.
func New(rpcClient *rpc.Client, addresses []string) *Router {
	ctx, cancel := context.WithCancel(context.Background())
	router := &Router{
		rpcClient:           rpcClient,
		configuredAddresses: addresses,
		lookupHedger:        retry.Hedger{IsEager: true},
		coordinators:        map[string]*coordinator{},
		pollRequests:        async.NewSignal(),
		closed:              ctx.Done(),
		cancel:              cancel,
	}
	router.leader.Store(&leaderState{replaced: make(chan struct{})})
	router.volumes.Store(&VolumeTable{})
	router.members.Store(&memberList{})
	for _, address := range addresses {
		router.coordinators[address] = router.newCoordinator(address)
		router.coordinators[address].isConfigured = true
	}
	router.goroutines.Go(router.runPolls)
	router.goroutines.Go(func() { rpcClient.KeepHostsResolved(ctx, router.listNodeAddresses) })
	return router
}

// Close ends all retries. It does not close the RPC client.
func (r *Router) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// GetConfiguredAddresses returns the argument of New.
func (r *Router) GetConfiguredAddresses() []string {
	return r.configuredAddresses
}

// RequestViews makes the router poll every coordinator soon. It does not block.
func (r *Router) RequestViews() {
	r.pollRequests.Notify()
}

func (r *Router) listNodeAddresses() []string {
	addresses := slices.Clone(r.members.Load().addresses)
	for _, route := range r.volumes.Load().Routes {
		addresses = append(addresses, route.Address)
	}
	return addresses
}

func (r *Router) isClosed() bool {
	select {
	case <-r.closed:
		return true
	default:
		return false
	}
}

func (r *Router) newCoordinator(address string) *coordinator {
	target := &coordinator{address: address}
	target.health = retry.NewHealth(suspicionDuration, func(done func(error)) {
		r.startViewRequest(address, func(_ *protocol.View, err error) { done(err) })
	})
	target.health.EnableRanking(func() bool { return r.isCoordinatorSlow(address) })
	return target
}

func (r *Router) runPolls() {
	var search voterSearch
	for {
		select {
		case <-r.pollRequests:
		case <-r.closed:
			return
		}
		for _, target := range r.listCoordinators() {
			r.startPoll(target)
			r.startRelayPoll(target)
		}
		search.searchIfDue(r)
		select {
		case <-time.After(pollInterval):
		case <-r.closed:
			return
		}
		if r.delayedCallCount.Load() > 0 {
			r.RequestViews()
		}
	}
}

func (r *Router) startPoll(target *coordinator) {
	if target.isPolling.Swap(true) {
		return
	}
	target.silenceStart.CompareAndSwap(nil, new(time.Now()))
	r.startViewRequest(target.address, func(view *protocol.View, err error) {
		if err == nil {
			target.silenceStart.Store(nil)
		}
		r.recordPollResult(target, view, err)
		target.isPolling.Store(false)
	})
}

// GetCoordinatorPeer returns the destination for calls that a coordinator of any cluster may answer. An address that is
// not a member's comes from the configuration, and may be an alias.
func (r *Router) GetCoordinatorPeer(address string) rpc.Peer {
	if slices.Contains(r.members.Load().addresses, address) {
		return r.rpcClient.GetPeer(address)
	}
	return r.rpcClient.GetPeer(address).WithAlias()
}

// startViewRequest asks the coordinator at address for its view, and observes the view before it runs callback.
func (r *Router) startViewRequest(address string, callback func(*protocol.View, error)) rpc.Call {
	known := r.volumes.Load()
	request := &protocol.ViewRequest{VolumesVersion: known.version}
	return protocol.MethodGetView.Start(r.GetCoordinatorPeer(address), request, nil,
		func(view *protocol.View, _ *buffer.Buffer, err error) {
			if err != nil {
				callback(view, err)
			} else if err := r.checkSender(address, view); err != nil {
				// Without its volumes, the cluster is no rival of the pinned one.
				callback(&protocol.View{ClusterId: view.ClusterId}, err)
			} else {
				callback(view, r.observeReply(address, view, known.applyView(view)))
			}
		})
}
