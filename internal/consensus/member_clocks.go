package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/clocks"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// leaderTime is what a leader publishes of the voters' clocks (R27).
type leaderTime struct {
	term    uint64
	elapsed clocks.Elapsed
	// verdict is the last one. Its ConfirmedUnixMillis is 0 unless a majority has recent readings.
	verdict clocks.Verdict
}

func (n *Node) getMonotonicMillis() int64 {
	return n.config.GetMonotonicTime().Sub(n.monotonicStartTime).Milliseconds()
}

func (r *raftLoop) readOwnClocks() {
	r.clocks.Advance(clocks.Instant{
		UnixMillis: r.node.config.GetWallTime().UnixMilli(), MonotonicMillis: r.node.getMonotonicMillis(),
	})
}

// attachClocks adds the member's reading to request, and a probe to message if that is a heartbeat. etcd/raft returns
// a heartbeat's context in the response, so members of earlier releases answer probes too.
func (r *raftLoop) attachClocks(request *consensuspb.RaftMessage, message *raftpb.Message) {
	r.readOwnClocks()
	reading, correction := r.clocks.GetReading(), r.clocks.GetCorrection(message.GetTo())
	if r.leader != nil {
		correction = r.leader.voterClocks.GetCorrection(message.GetTo())
		if message.GetType() == raftpb.MsgHeartbeat {
			message.Context = r.leader.voterClocks.NewProbe()
		}
	}
	request.UnixMs, request.ReferenceOffsetMs = reading.UnixMillis, reading.ReferenceOffset
	request.ReceiverOffsetMs, request.IsTimeAgreed = correction.OffsetMillis, correction.IsAgreed
}

// observeClocks takes the reading of incoming, and removes the probe, which etcd/raft would take for a read request.
func (r *raftLoop) observeClocks(incoming incomingMessage) {
	message := incoming.message
	r.readOwnClocks()
	r.clocks.Observe(message.GetFrom(), incoming.reading, incoming.correction)
	if message.GetType() != raftpb.MsgHeartbeatResp {
		return
	}
	if r.leader != nil && message.GetTerm() == r.state.term {
		r.leader.voterClocks.AddReading(message.GetFrom(), message.Context, incoming.reading)
		r.leader.updateTime()
	}
	message.Context = nil
}

func (l *leaderState) listFollowerIDs() []uint64 {
	return getMemberIDs(removeAddress(l.configurations.getApplied().Voters, l.node.config.Address))
}

// startClocks sends probes ahead of the term's first entry, so that the first command waits for no heartbeat.
func (l *leaderState) startClocks() {
	l.readOwnClocks()
	l.voterClocks, l.time = clocks.NewLeader(&l.clocks), leaderTime{term: l.state.term}
	l.updateTime()
	for _, id := range l.listFollowerIDs() {
		l.sendMessage(newHeartbeat(l.id, id, l.state.term))
	}
}

// updateTime evaluates the clocks and publishes l.time. It reports whether an entry may be logged with that time.
func (l *leaderState) updateTime() (isUsable bool) {
	l.readOwnClocks()
	followerIDs := l.listFollowerIDs()
	l.time.elapsed = l.voterClocks.AdvanceElapsed(followerIDs)
	verdict, isUsable := l.voterClocks.Evaluate(followerIDs)
	if !isUsable {
		verdict.IsCertain = l.time.verdict.IsCertain
	}
	if l.time.verdict.IsCertain && !verdict.IsCertain {
		// Only the end of the term drops the commands that were accepted while the date was certain (R6).
		l.node.config.Logger.Warn("resigning because the clocks of the reachable coordinators disagree")
		l.raiseTerm(l.state.term + 1)
		isUsable = false
	}
	l.time.verdict = verdict
	l.node.leaderTime.Store(new(l.time))
	return isUsable
}

// GetConfirmedUnixMillis returns a time that the wall clocks of a majority of the voters have recently reported, or 0.
// It is 0 unless the node leads.
func (n *Node) GetConfirmedUnixMillis() int64 {
	if published := n.leaderTime.Load(); published != nil {
		return published.verdict.ConfirmedUnixMillis
	}
	return 0
}
