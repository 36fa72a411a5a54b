package consensus

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// The kernel closes the sockets of a process that exits. A follower skips the election timeout if its connection from
// the leader ends and the leader's machine then rejects a new one. Packet loss and a lack of CPU cause no rejection,
// and PreVote makes the mistake of a minority harmless (journal/leader-exit.md).

// exitProbeInterval separates the calls to a process that may still be closing its sockets.
const exitProbeInterval = time.Millisecond

// probeLeader runs when the connection of the leader's last message has ended.
func (r *raftLoop) probeLeader() {
	r.election.connectionDone = nil
	term, address := r.state.term, r.state.leaderAddress
	if r.leader != nil || address == "" {
		return
	}
	startTask(r, func() bool { return r.node.isRejectingConnections(r.ctx, address) }, func(hasExited bool) error {
		// A later message has set connectionDone again.
		if hasExited && r.election.connectionDone == nil && r.state.term == term && r.state.leaderAddress == address {
			r.node.config.Logger.Info("the leader's process has exited", "leader", address)
			_ = r.raft.ForgetLeader()
			r.election.observeLeaderExit()
		}
		return nil
	})
}

// isRejectingConnections returns false if the process at address replies, or if its machine is silent.
func (n *Node) isRejectingConnections(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, protocol.LeaderSilenceTimeout)
	defer cancel()
	for ; ctx.Err() == nil; async.Sleep(ctx, exitProbeInterval) {
		_, err := consensuspb.MethodGetMemberState.Call(ctx, n.config.Client.GetPeer(address), &consensuspb.Empty{})
		if _, isReply := errors.AsType[*rpc.Error](err); err == nil || isReply {
			return false
		}
		// A listener that closes resets the connections in its backlog.
		if errors.Is(err, rpc.ErrNotSent) && (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)) {
			return true
		}
	}
	return false
}
