package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const decisionDelay = protocol.KeepaliveTimeout + tickInterval

func newInheritedPrepare(sequence uint64, key string) *protocol.Prepare {
	return &protocol.Prepare{
		TransactionId: protocol.NewTransactionID(testTerm-1, sequence), Write: newWrite(key, 1),
		VolumeIds: []protocol.VolumeID{1, 2, 3},
	}
}

func TestAbandonedTransactionIsDecidedByItsVotes(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		h.stageOn(h.beginPut("complete", 0), 1, 2, 3)
		h.requireProposedAfter(decisionDelay, "commit 2.1")
	})
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		h.stageOn(h.beginPut("partial", 0), 1, 2)
		h.requireProposedAfter(decisionDelay, "abort 2.1")
	})
}

func TestUnreachableVolumeCountsAsMissingVote(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		h.stageOn(h.beginPut("k", 0), 1, 2, 3)
		h.fabric.Isolate("volume-3")
		h.requireProposedAfter(decisionDelay+protocol.VotePollTimeout, "abort 2.1")
	})
}

func TestKeepalivesPreserveSlowTransaction(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		id := h.beginPut("k", 0)
		for range time.Minute / protocol.KeepaliveInterval {
			h.requireProposedAfter(protocol.KeepaliveInterval)
			h.Keepalive([]protocol.TransactionID{id})
		}
		h.requireProposedAfter(decisionDelay, "abort 2.1")
	})
}

func TestSlowLogDoesNotExpireTransaction(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		h.commitPut(h.beginPut("k", 0))
		h.requireProposedAfter(time.Minute, "commit 2.1")
	})
}

func TestRefusedDecisionIsProposedAgain(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		id := h.beginPut("k", 0)
		h.stageOn(id, 1, 2, 3)
		h.setProposeError(consensus.ErrOverloaded)
		var commitError error
		h.Commit(&protocol.Commit{TransactionId: id}, func(_ *protocol.Outcome, err error) { commitError = err })
		require.Equal(t, protocol.Code_OVERLOADED, protocol.GetCode(commitError))
		h.requireProposedAfter(decisionDelay)
		h.setProposeError(nil)
		h.requireProposedAfter(decisionDelay, "commit 2.1")
	})
}

func TestNewLeaderCommitsAtOnceButAbortsOnlyAfterKeepaliveTimeout(t *testing.T) {
	staged, partial := newInheritedPrepare(1, "staged"), newInheritedPrepare(2, "partial")
	runWithManager(t, "a b c", []*protocol.Prepare{staged, partial}, func(_ *testing.T, h *harness) {
		h.stageOn(staged.TransactionId, 1, 2, 3)
		h.stageOn(partial.TransactionId, 1)
		h.requireProposedAfter(tickInterval, "commit 1.1")
		h.ApplyDecisions([]state.Decision{{Prepare: staged, IsCommitted: true}})
		h.requireProposedAfter(protocol.KeepaliveTimeout - 2*tickInterval)
		h.requireProposedAfter(2*tickInterval, "abort 1.2")
	})
}

func TestVolumesLearnOnlyAppliedOutcomes(t *testing.T) {
	committed, aborted := newInheritedPrepare(1, "a"), newInheritedPrepare(2, "b")
	runWithManager(t, "a b c", []*protocol.Prepare{committed, aborted}, func(t *testing.T, h *harness) {
		h.Abort(&protocol.Abort{TransactionId: committed.TransactionId}, ignoreOutcome)
		h.requireProposedAfter(2*tickInterval, "abort 1.1")

		h.ApplyDecisions([]state.Decision{{Prepare: committed, IsCommitted: true}, {Prepare: aborted}})
		time.Sleep(2 * tickInterval)
		synctest.Wait()
		require.Len(t, h.received, protocol.ReplicaCount)
		for _, request := range h.received {
			require.Equal(t, []protocol.TransactionID{committed.TransactionId}, request.PublishTransactionIds)
		}
		require.Empty(t, h.transactions)
		require.Empty(t, h.queues)
		require.Equal(t, map[protocol.VolumeID]int64{1: 0, 2: 0, 3: 0}, h.bytesInFlight)
	})
}
