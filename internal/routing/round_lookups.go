package routing

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// maxReadDelay bounds the time for which the first read of a get waits for the other lookups of its round.
	maxReadDelay = time.Millisecond
	// The reads of a round share writes if it has minSharedReadCount lookups, and one for every maxVolumesPerRead volumes.
	// Fewer would rarely meet on a connection, and a few sequential callers would be slower
	// (journal/grouped-writes.md).
	minSharedReadCount = 16
	maxVolumesPerRead  = 2
)

// LookUpInRound is JoinRound and LookUp, and sets request.AcceptsUnconfirmed if it returns a round. The lookup is held
// back until the round starts, for the reason given at WaitForStart. The round's request and all its lookups for one
// coordinator then share a write.
func (r *Router) LookUpInRound(
	ctx context.Context, request *protocol.LookupRequest,
) (*protocol.LookupResponse, *Round, error) {
	round := r.joinRound(true)
	request.AcceptsUnconfirmed = round != nil
	response, err := r.lookUp(ctx, request, round)
	return response, round, err
}

// getLookupMember returns the membership that joinRound has counted. round may be nil.
func (round *Round) getLookupMember() rpc.GroupMember {
	if round == nil {
		return rpc.GroupMember{}
	}
	return rpc.GroupMember{Group: &round.lookupWrites}
}

// planReads decides whether the reads of round share writes. It requires roundQueue.mutex.
func (round *Round) planReads(volumeCount int) {
	round.sharesReads = round.lookupCount >= max(minSharedReadCount, volumeCount/maxVolumesPerRead)
	round.readWrites.AddMembers(round.lookupCount)
}

// GetReadMember returns the membership under which a lookup of round starts its first read of a volume. Each lookup
// calls it once, and leaves as soon as possible, because the other reads wait up to maxReadDelay. round may be nil.
func (round *Round) GetReadMember() rpc.GroupMember {
	if round == nil || !round.hasStarted() || !round.sharesReads {
		return rpc.GroupMember{}
	}
	return rpc.GroupMember{Group: &round.readWrites}
}

func (round *Round) hasStarted() bool {
	select {
	case <-round.started:
		return true
	default:
		return false
	}
}

// getSendTime implements retry.HedgedCall.GetSendTime.
func (round *Round) getSendTime() time.Time {
	if round.hasStarted() {
		return round.startTime
	}
	return time.Now()
}
