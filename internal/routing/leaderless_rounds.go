package routing

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// CountLeaderlessRounds returns the number of rounds that have ended with the longest log of a majority.
func (r *Router) CountLeaderlessRounds() uint64 {
	return r.rounds.leaderlessCount.Load()
}

// continueWithoutLeader starts a read of the witnesses once round has the logs of a majority (R8). That read counts as
// one more call of the round. It requires r.rounds.mutex.
func (r *Router) continueWithoutLeader(round *Round) {
	if round.hasEnded || round.hasLongestLog {
		return
	}
	round.isLeaderLate = true
	logs := round.knownLeader.continueWithLogs(round.states)
	if logs == nil {
		return
	}
	round.hasLongestLog = true
	round.pendingCount++
	go func() {
		result := logs.continueWithWitnesses(r.readWitnesses(logs.leader.ConfigurationIndex))
		q := &r.rounds
		q.mutex.Lock()
		if result != nil && !round.hasEnded {
			q.isLeaderLate = true
			q.leaderlessCount.Add(1)
		}
		r.finishRoundCall(round, result)
	}()
}

// readWitnesses returns the first voter's read of the witnesses of the configuration at configurationIndex, or nil.
func (r *Router) readWitnesses(configurationIndex uint64) (first *consensuspb.WitnessedPosition) {
	start := func(peer rpc.Peer, callback func(*consensuspb.WitnessedPosition, *buffer.Buffer, error)) rpc.Call {
		return consensuspb.MethodReadWitnesses.Start(peer, &consensuspb.Empty{}, nil, callback)
	}
	findFirst := func(received map[rpc.Peer]*consensuspb.WitnessedPosition) bool {
		for _, response := range received {
			if response.ConfigurationIndex == configurationIndex {
				first = response
			}
		}
		return first != nil
	}
	members := r.members.Load()
	received, _ := quorum.Gather(context.Background(), roundTimeout, members.peers[:members.votingCount], start, findFirst)
	findFirst(received)
	return first
}
