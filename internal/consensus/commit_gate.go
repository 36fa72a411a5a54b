package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	// lateMemberDelay is how long an entry that a majority holds waits for the other voters before it goes to the
	// witnesses instead.
	lateMemberDelay = 10 * time.Millisecond
	// maxWitnessWriteCount lets an entry's witness write start while those of earlier entries are on the network.
	maxWitnessWriteCount = 4
	// witnessRetryDelay follows a failed witness write.
	witnessRetryDelay = 50 * time.Millisecond
	// witnessRefreshTicks is the interval of the writes that bring a witness with an old disk up to date.
	witnessRefreshTicks = ticksPerSecond
)

// commitGate enforces R17 for one term's leader: an index commits only when every voter holds it, or a majority does
// and the witnesses have recorded it. Raft sees followers' acknowledgments only up to safeIndex, so no other code
// needs to know the rule.
type commitGate struct {
	// durableIndexes holds what each member has acknowledged, and releasedIndexes what Raft has seen of that.
	durableIndexes, releasedIndexes map[uint64]uint64
	safeIndex                       uint64
	// witnessedIndex is the highest index that became safe through the witnesses.
	witnessedIndex uint64

	// The witnesses are written at writeTime, unless awaitedIndex is safe by then.
	awaitedIndex uint64
	writeTime    time.Time
	timer        *time.Timer
	idleTicks    int
	// writeCount witness writes are in progress. None needs to start for the indexes up to sentIndex.
	writeCount int
	sentIndex  uint64
}

// newCommitGate lets earlier terms' indexes pass, because Raft never commits them by counting acknowledgments.
func newCommitGate(termStartIndex uint64, wakeLoop func()) commitGate {
	return commitGate{
		durableIndexes: map[uint64]uint64{}, releasedIndexes: map[uint64]uint64{},
		safeIndex: termStartIndex - 1, timer: time.AfterFunc(lateMemberDelay, wakeLoop),
	}
}

func (g *commitGate) getUnanimousIndex(active configurations, waiver *waiver) uint64 {
	index := uint64(math.MaxUint64)
	for _, configuration := range active {
		for _, address := range configuration.Voters {
			if !waiver.isAbandoned(address) {
				index = min(index, g.durableIndexes[getMemberID(address)])
			}
		}
	}
	return index
}

func (g *commitGate) getMajorityIndex(active configurations) uint64 {
	indexes := make([]uint64, 0, maxMemberCount)
	for _, address := range active.getApplied().Voters {
		indexes = append(indexes, g.durableIndexes[getMemberID(address)])
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

func (g *commitGate) scheduleWrite(index uint64, delay time.Duration) {
	g.awaitedIndex, g.writeTime = index, time.Now().Add(delay)
	g.timer.Reset(delay)
}

// stepThroughGate passes message to Raft, with a follower's acknowledgment lowered to the safe index.
func (r *raftLoop) stepThroughGate(message *raftpb.Message) {
	if r.leader != nil && message.GetType() == raftpb.MsgAppResp && message.GetTerm() == r.state.term &&
		!message.GetReject() {
		gate, memberID := &r.leader.gate, message.GetFrom()
		gate.durableIndexes[memberID] = max(gate.durableIndexes[memberID], message.GetIndex())
		if !r.configurations.hasWitnesses() {
			gate.safeIndex = max(gate.safeIndex, message.GetIndex())
		}
		if memberID != r.id {
			message.Index = new(min(message.GetIndex(), gate.safeIndex))
		}
		gate.releasedIndexes[memberID] = max(gate.releasedIndexes[memberID], message.GetIndex())
	}
	r.step(message)
}

// releaseAcknowledgments passes the acknowledgments up to safeIndex to Raft, and starts a witness write for the rest.
func (l *leaderState) releaseAcknowledgments() {
	gate := &l.gate
	unanimousIndex := gate.getUnanimousIndex(l.configurations, l.node.getWaiver())
	gate.safeIndex = max(gate.safeIndex, unanimousIndex)
	for memberID, durableIndex := range gate.durableIndexes {
		if index := min(durableIndex, gate.safeIndex); index > gate.releasedIndexes[memberID] {
			gate.releasedIndexes[memberID] = index
			l.step(newAcknowledgment(memberID, l.state.term, index))
		}
	}
	majorityIndex := gate.getMajorityIndex(l.configurations)
	if majorityIndex <= max(gate.safeIndex, gate.sentIndex) || gate.writeCount == maxWitnessWriteCount {
		return
	}
	// lateMemberDelay is skipped while a voter still lacks witnessedIndex.
	if gate.awaitedIndex <= gate.safeIndex && unanimousIndex >= gate.witnessedIndex {
		gate.scheduleWrite(majorityIndex, lateMemberDelay)
	} else if !time.Now().Before(gate.writeTime) {
		l.node.metrics.witnessWrites.Inc()
		l.recordIndex(majorityIndex)
	}
}

func (l *leaderState) refreshWitnesses() {
	gate := &l.gate
	gate.idleTicks++
	if gate.idleTicks >= witnessRefreshTicks && gate.writeCount == 0 && l.isEstablishedLeader() &&
		l.configurations.hasWitnesses() {
		l.recordIndex(l.appends.hardState.Commit)
	}
}

// recordIndex writes an index of the leader's term to the witnesses. A majority must hold it: a position that could
// still be lost would keep every starting member waiting for it.
func (l *leaderState) recordIndex(index uint64) {
	gate, active, term := &l.gate, l.configurations, l.state.term
	gate.writeCount++
	gate.sentIndex, gate.idleTicks = index, 0
	startTask(l.raftLoop, func() witness.Outcome {
		return l.node.writeWitnesses(l.ctx, active, term, &consensuspb.LogPosition{Term: term, Index: index})
	}, func(outcome witness.Outcome) error {
		gate.writeCount--
		l.raiseTerm(outcome.Term)
		switch {
		case l.node.witnesses.IsSuperseded():
			return errSuperseded
		case !l.isCurrent() || index <= gate.safeIndex:
		case outcome.IsAccepted(term):
			gate.safeIndex, gate.witnessedIndex = index, index
		default:
			gate.sentIndex = 0
			gate.scheduleWrite(index, witnessRetryDelay)
		}
		return nil
	})
}
