package coordinator

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// liveRoundTimeout bounds one round, which asks further volumes after each liveRoundHedgeDelay.
	liveRoundTimeout    = time.Second
	liveRoundHedgeDelay = 20 * time.Millisecond
	maxLiveRoundWaiters = 1 << 15
)

// liveRounds lets concurrent mutations share a round of calls to volumes.
type liveRounds struct {
	mutex     sync.Mutex
	isRunning bool
	// waiters get the result of the next round.
	waiters []func(error)
	// responderIDs answered the last round, and are asked first. Only the running round uses it.
	responderIDs []protocol.VolumeID
}

// checkLiveVolumes calls propose unless mutation writes an object and fewer than protocol.ReplicaCount volumes answer a
// call that begins after now. A heartbeat only shows that a volume was live earlier. It does not block.
func (l *leadership) checkLiveVolumes(mutation *protocol.Mutation, callback proposer.Callback, propose func()) {
	if _, writesObject := state.GetWrittenName(mutation); !writesObject {
		propose()
		return
	}
	rounds := &l.liveRounds
	rounds.mutex.Lock()
	defer rounds.mutex.Unlock()
	if len(rounds.waiters) >= maxLiveRoundWaiters {
		callback(nil, protocol.Errorf(protocol.Code_OVERLOADED, "%d mutations wait for volumes", len(rounds.waiters)))
		return
	}
	rounds.waiters = append(rounds.waiters, func(err error) {
		if err != nil {
			callback(nil, err)
		} else {
			propose()
		}
	})
	if !rounds.isRunning {
		rounds.isRunning = true
		l.goroutines.Go(l.runLiveRounds)
	}
}

// takeWaiters ends the rounds if it returns none.
func (r *liveRounds) takeWaiters() (waiters []func(error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	waiters, r.waiters, r.isRunning = r.waiters, nil, len(r.waiters) > 0
	return waiters
}

func (l *leadership) runLiveRounds() {
	for waiters := l.liveRounds.takeWaiters(); len(waiters) > 0; waiters = l.liveRounds.takeWaiters() {
		var err error
		l.liveRounds.responderIDs = l.callUntilEnoughAnswer(l.listLiveCandidates())
		if count := len(l.liveRounds.responderIDs); count < protocol.ReplicaCount {
			err = protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
				"%d volumes are live, but a write needs %d", count, protocol.ReplicaCount)
		}
		for _, waiter := range waiters {
			waiter(err)
		}
	}
}

// listLiveCandidates returns the serving volumes: the last responders, and then the others in random order.
func (l *leadership) listLiveCandidates() []*liveness.Volume {
	var responders, others []*liveness.Volume
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		switch {
		case !volume.IsServing:
		case slices.Contains(l.liveRounds.responderIDs, volume.VolumeId):
			responders = append(responders, volume)
		default:
			others = append(others, volume)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(responders, others...)
}

// callUntilEnoughAnswer returns up to protocol.ReplicaCount of candidates that have answered an empty poll.
func (l *leadership) callUntilEnoughAnswer(candidates []*liveness.Volume) (responderIDs []protocol.VolumeID) {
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
			request := &protocol.PollVotesRequest{ClusterId: l.clusterID, VolumeId: candidates[0].VolumeId}
			call := protocol.MethodPollVotes.Start(l.client.GetPeer(candidates[0].Address), request, nil,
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
	for startCalls(protocol.ReplicaCount); remainingCount > 0 && len(responderIDs) < protocol.ReplicaCount; {
		select {
		case id := <-replies:
			if remainingCount--; id != 0 {
				responderIDs = append(responderIDs, id)
			} else {
				startCalls(1)
			}
		case <-hedge:
			startCalls(protocol.ReplicaCount)
		case <-timeout:
			return responderIDs
		}
	}
	return responderIDs
}
