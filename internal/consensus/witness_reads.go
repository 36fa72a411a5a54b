package consensus

import (
	"context"
	"errors"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A follower that is reverted with its memory reports a log without entries that it has acknowledged. If the other
// followers lack such an entry too, the witnesses have its position (R17). A round without the leader therefore also
// reads them, through any voter.

const maxQueuedWitnessReads = 4096

var errNoWitnessQuorum = errors.New("the witnesses have no read quorum")

type witnessedReply = rpc.Reply[*consensuspb.WitnessedPosition]

func (n *Node) handleWitnessRead(
	_ context.Context, _ *consensuspb.Empty, payload *buffer.Buffer, reply witnessedReply,
) {
	payload.Release()
	select {
	case n.witnessReads <- reply:
	default:
		reply.Fail(rpc.ErrOverloaded)
	}
}

// serveWitnessReads answers all requests that precede a read of the witnesses with its result, until ctx is done.
func (n *Node) serveWitnessReads(ctx context.Context) {
	// A separate client keeps these reads from changing what the node concludes from its own.
	client := n.newWitnessClient()
	var replies []witnessedReply
	for {
		select {
		case reply := <-n.witnessReads:
			replies = append(replies[:0], reply)
		case <-ctx.Done():
			return
		}
		for range len(n.witnessReads) {
			replies = append(replies, <-n.witnessReads)
		}
		applied := n.membership.Load().configurations.getApplied()
		outcome := client.ReadQuorum(ctx, configurations{applied})
		response := &consensuspb.WitnessedPosition{ConfigurationIndex: applied.Index, Position: outcome.Position}
		for _, reply := range replies {
			if outcome.HasMajority {
				reply.Send(response, nil)
			} else {
				reply.Fail(errNoWitnessQuorum)
			}
		}
	}
}
