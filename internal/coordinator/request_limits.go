package coordinator

import (
	"cmp"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// The leader applies these limits before it acts on a request, so that no number in one can exhaust the terms or a
// counter. They hold at every cluster version, and no correct sender comes near them. The proposer limits sizes.
const (
	// maxDeadlineDistance bounds how long one request keeps a whole generation of outcomes in memory and on disk.
	maxDeadlineDistance = 24 * time.Hour
	// maxStoredEpoch leaves room to count on.
	maxStoredEpoch = 1 << 48
	// maxRequestedTerm leaves half of the terms to elections and restores, however many volumes ask for a later one.
	maxRequestedTerm = protocol.MaxTerm / 2
)

// checkRequest returns an error for a request on which the leader must not act.
func (l *leadership) checkRequest(message rpc.Message) error {
	var request *protocol.Request
	switch message := message.(type) {
	case *protocol.BeginRequest:
		request = message.Write.GetRequest()
	case *protocol.Commit:
		request = message.Request
	case *protocol.Mutation:
		request = message.Request
	case *protocol.PositionedMutation:
		request = message.Mutation.GetRequest()
	case *protocol.RegisterVolume:
		return checkRegistrationLimits(message, l.proposer.GetTerm())
	default:
		return nil
	}
	if limit := l.proposer.GetLogTime() + maxDeadlineDistance.Milliseconds(); request.GetDeadlineLogTime() > limit {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request deadline is %d, expected at most %d",
			request.DeadlineLogTime, limit)
	}
	return cmp.Or(l.checkIsRaisedFor(message), l.marks.CheckNotRolledBack(), l.checkLease(message),
		l.store.GetCellState().CheckNotSuspended(), l.checkSpaceFor(message))
}

// checkLease exempts a commit, which needs the votes of unfenced volumes and ends a write that had the lease.
func (l *leadership) checkLease(message rpc.Message) error {
	if _, isCommit := message.(*protocol.Commit); isCommit {
		return nil
	}
	now := time.Now()
	return cmp.Or(l.lease.CheckRequest(now, protocol.Code_TOO_FEW_VOLUMES), l.cellLease.CheckRequest(now))
}

func checkRegistrationLimits(registration *protocol.RegisterVolume, currentTerm uint64) error {
	if registration.StoredEpoch > maxStoredEpoch {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "volume has epoch %d, expected at most %d",
			registration.StoredEpoch, maxStoredEpoch)
	}
	lastTerm, _ := protocol.SplitTransactionID(registration.LastTransactionId)
	limit := max(currentTerm-1, min(currentTerm+protocol.MaxTermDistance, maxRequestedTerm))
	if lastTerm > limit {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "volume has a replica of term %d, expected at most %d",
			lastTerm, limit)
	}
	return nil
}
