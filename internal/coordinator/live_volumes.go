package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// liveRoundTimeout bounds one round, which asks further volumes after each liveRoundHedgeDelay.
	liveRoundTimeout    = time.Second
	liveRoundHedgeDelay = 20 * time.Millisecond
	maxLiveRoundWaiters = 1 << 15
	// After liveRoundRelayDelay, the other voters call the volumes too. The leader may receive heartbeats from volumes
	// that it cannot dial.
	liveRoundRelayDelay = 100 * time.Millisecond
)

// liveRoundWaiter is a mutation that waits for a round.
type liveRoundWaiter struct {
	callback proposer.Callback
	propose  func()
}

// liveRounds lets concurrent mutations share a round of calls to volumes.
type liveRounds struct {
	mutex     sync.Mutex
	isRunning bool
	// waiters get the result of the next round.
	waiters []liveRoundWaiter
	// responderIDs answered the last round, and are asked first. Only the running round uses it.
	responderIDs []protocol.VolumeID
}

// checkLiveVolumes calls proceed unless pending writes an object and fewer than protocol.MinLiveVolumeCount volumes
// answer a call that begins after now. A heartbeat only shows that a volume was live earlier. It does not block.
func (l *leadership) checkLiveVolumes(pending pendingMutation, proceed func()) {
	if _, writesObject := state.GetWrittenName(pending.mutation); !writesObject {
		proceed()
		return
	}
	l.addLiveRoundWaiter(liveRoundWaiter{pending.callback, proceed})
}

func (l *leadership) addLiveRoundWaiter(waiter liveRoundWaiter) {
	rounds := &l.liveRounds
	rounds.mutex.Lock()
	defer rounds.mutex.Unlock()
	if len(rounds.waiters) >= maxLiveRoundWaiters {
		waiter.callback(nil,
			protocol.Errorf(protocol.Code_OVERLOADED, "%d mutations wait for volumes", len(rounds.waiters)))
		return
	}
	rounds.waiters = append(rounds.waiters, waiter)
	if !rounds.isRunning {
		rounds.isRunning = true
		l.goroutines.Go(l.runLiveRounds)
	}
}

// takeWaiters ends the rounds if it returns none.
func (r *liveRounds) takeWaiters() (waiters []liveRoundWaiter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	waiters, r.waiters, r.isRunning = r.waiters, nil, len(r.waiters) > 0
	return waiters
}

func (l *leadership) runLiveRounds() {
	for waiters := l.liveRounds.takeWaiters(); len(waiters) > 0; waiters = l.liveRounds.takeWaiters() {
		err := l.runLiveRound()
		for _, waiter := range waiters {
			if err != nil {
				waiter.callback(nil, err)
			} else {
				waiter.propose()
			}
		}
	}
}

func (l *leadership) runLiveRound() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	hasRelaySucceeded := make(chan bool, 1)
	l.goroutines.Go(func() {
		hasSucceeded := async.Sleep(ctx, liveRoundRelayDelay) && l.relayLiveRound(ctx)
		if hasRelaySucceeded <- hasSucceeded; hasSucceeded {
			cancel()
		}
	})
	candidates := listLiveCandidates(l.liveness.GetSnapshot(), l.liveRounds.responderIDs)
	l.liveRounds.responderIDs = callUntilEnoughAnswer(ctx, l.client, l.clusterID, candidates)
	if err := checkResponderCount(len(l.liveRounds.responderIDs)); err != nil && !<-hasRelaySucceeded {
		return err
	}
	return nil
}

func checkResponderCount(count int) error {
	if count < protocol.MinLiveVolumeCount {
		return protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
			"%d volumes are live, but a write needs %d", count, protocol.MinLiveVolumeCount)
	}
	return nil
}

// relayLiveRound reports whether the round of another voter has succeeded.
func (l *leadership) relayLiveRound(ctx context.Context) bool {
	addresses := slices.DeleteFunc(l.node.GetStatus().ListVoters(),
		func(address string) bool { return address == l.config.AdvertiseAddress })
	start := func(address string, callback func(*protocol.Empty, *buffer.Buffer, error)) rpc.Call {
		peer := l.client.GetPeer(address).WithCluster(uint64(l.clusterID))
		return protocol.MethodCheckLiveVolumes.Start(peer, &protocol.Empty{}, nil, callback)
	}
	hasResponse := func(responses map[string]*protocol.Empty) bool { return len(responses) > 0 }
	responses, _ := quorum.Gather(ctx, liveRoundTimeout-liveRoundRelayDelay, addresses, start, hasResponse)
	return hasResponse(responses)
}

// serveLiveRound serves protocol.MethodCheckLiveVolumes.
func (c *coordinator) serveLiveRound(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	candidates := listLiveCandidates(c.liveness.GetSnapshot(), nil)
	responderIDs := callUntilEnoughAnswer(ctx, c.client, c.node.GetStatus().ClusterID, candidates)
	return &protocol.Empty{}, checkResponderCount(len(responderIDs))
}

// listLiveCandidates returns the serving volumes: those of responderIDs, and then the others in random order.
func listLiveCandidates(volumes *liveness.Snapshot, responderIDs []protocol.VolumeID) []*liveness.Volume {
	var responders, others []*liveness.Volume
	for _, volume := range volumes.Volumes {
		switch {
		case !volume.IsServing:
		case slices.Contains(responderIDs, volume.VolumeId):
			responders = append(responders, volume)
		default:
			others = append(others, volume)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(responders, others...)
}

// callUntilEnoughAnswer returns up to protocol.MinLiveVolumeCount of candidates that answered an empty poll.
func callUntilEnoughAnswer(
	ctx context.Context, client *rpc.Client, clusterID protocol.ClusterID, candidates []*liveness.Volume,
) (responderIDs []protocol.VolumeID) {
	timeout, hedge := time.After(liveRoundTimeout), time.Tick(liveRoundHedgeDelay)
	var calls []rpc.Call
	defer func() {
		for _, call := range calls {
			call.Cancel()
		}
	}()
	// A reply is the ID of its volume, or 0 after a failure.
	replies, remainingCount := make(chan protocol.VolumeID, len(candidates)), len(candidates)
	startCalls := func(count int) {
		for ; count > 0 && len(candidates) > 0; count, candidates = count-1, candidates[1:] {
			request := &protocol.PollVotesRequest{ClusterId: clusterID, VolumeId: candidates[0].VolumeId}
			call := protocol.MethodPollVotes.Start(client.GetPeer(candidates[0].Address), request, nil,
				func(_ *protocol.PollVotesResponse, _ *buffer.Buffer, err error) {
					if err == nil || protocol.GetCode(err) == protocol.Code_OVERLOADED {
						replies <- request.VolumeId
					} else {
						replies <- 0
					}
				})
			calls = append(calls, call)
		}
	}
	startCalls(protocol.MinLiveVolumeCount)
	for remainingCount > 0 && len(responderIDs) < protocol.MinLiveVolumeCount {
		select {
		case id := <-replies:
			if remainingCount--; id != 0 {
				responderIDs = append(responderIDs, id)
			} else {
				startCalls(1)
			}
		case <-hedge:
			startCalls(protocol.MinLiveVolumeCount)
		case <-ctx.Done():
			return responderIDs
		case <-timeout:
			return responderIDs
		}
	}
	return responderIDs
}
