package consensus

import (
	"context"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// witnessRelayDelay lets a candidate record its term through another member before it campaigns again.
const witnessRelayDelay = protocol.ElectionTimeout / 3

// writeWitnesses writes to the witnesses directly and, after witnessRelayDelay, also through the other voters. A member
// that is cut off from the volumes may be the only one that can be elected, and must commit before it can hand over.
func (n *Node) writeWitnesses(
	ctx context.Context, active configurations, term uint64, position *consensuspb.LogPosition,
) witness.Outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relayed := make(chan witness.Outcome)
	go func() {
		var outcome witness.Outcome
		if n.needsWitnessRelay.Load() || async.Sleep(ctx, witnessRelayDelay) {
			outcome = n.relayWitnessWrite(ctx, &consensuspb.WitnessWrite{
				ClusterId: n.getClusterID(), Configurations: active, Term: term, Position: position,
			})
		}
		if outcome.HasMajority {
			cancel()
		}
		relayed <- outcome
	}()
	direct := n.witnesses.Write(ctx, active, term, position)
	if direct.HasMajority || direct.Term > term || n.witnesses.IsSuperseded() {
		cancel()
	}
	outcome := <-relayed
	n.needsWitnessRelay.Store(outcome.HasMajority && !direct.HasMajority)
	return witness.Outcome{
		HasMajority: direct.HasMajority || outcome.HasMajority, Term: max(direct.Term, outcome.Term),
		Position: consensuspb.GetLaterPosition(direct.Position, outcome.Position),
	}
}

func (n *Node) relayWitnessWrite(ctx context.Context, write *consensuspb.WitnessWrite) (outcome witness.Outcome) {
	type results = map[string]*consensuspb.WitnessWriteResult
	start := func(address string, callback func(*consensuspb.WitnessWriteResult, *buffer.Buffer, error)) rpc.Call {
		return consensuspb.MethodWriteWitnesses.Start(n.config.Client.GetPeer(address), write, nil, callback)
	}
	others := removeAddress(write.Configurations[0].Voters, n.config.Address)
	received, _ := quorum.Gather(ctx, quorum.SyncTimeout, others, start, func(r results) bool { return len(r) > 0 })
	for _, result := range received {
		outcome = witness.Outcome{HasMajority: true, Term: result.Term, Position: result.Position}
	}
	return outcome
}

func (n *Node) handleWitnessWrite(
	ctx context.Context, write *consensuspb.WitnessWrite,
) (*consensuspb.WitnessWriteResult, error) {
	if write.ClusterId != n.getClusterID() || len(write.Configurations) == 0 {
		return nil, fmt.Errorf("witness write has %d configurations of cluster %016x, expected at least 1 of %016x",
			len(write.Configurations), write.ClusterId, n.getClusterID())
	}
	// A separate client keeps the sender's configurations, which may be outdated, from superseding this node.
	outcome := n.newWitnessClient().Write(ctx, write.Configurations, write.Term, write.Position)
	if !outcome.HasMajority {
		return nil, errors.New("most witnesses are unreachable")
	}
	return &consensuspb.WitnessWriteResult{Term: outcome.Term, Position: outcome.Position}, nil
}

func (s *storage) newWitnessClient() *witness.Client {
	client := witness.NewClient(s.config.Client, s.getClusterID)
	client.GetVolumeAddress, client.IsUnknownDisk = s.config.GetVolumeAddress, s.config.IsUnknownDisk
	client.IsPredecessor = s.isPredecessor
	return client
}
