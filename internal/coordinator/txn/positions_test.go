package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// requestPosition returns a position that is zero until it has been granted.
func (h *harness) requestPosition(key string, retryCount uint32) *protocol.QueueTicket {
	result := &protocol.QueueTicket{}
	request := &protocol.PositionRequest{Owner: &protocol.Owner{Bucket: "photos", Key: key}, RetryCount: retryCount}
	h.TakePosition(request, func(granted *protocol.QueueTicket, _ error) {
		result.LeadershipId, result.Sequence = granted.GetLeadershipId(), granted.GetSequence()
	})
	return result
}

// deleteAt returns the code of the reply, which is Code_OUTCOME_UNKNOWN until there is one.
func (h *harness) deleteAt(position *protocol.QueueTicket, key string) *protocol.Code {
	code := protocol.Code_OUTCOME_UNKNOWN
	h.MutateAtPosition(&protocol.PositionedMutation{Position: position, Mutation: newDelete(key)},
		func(_ *protocol.Outcome, err error) { code = protocol.GetCode(err) })
	return &code
}

// deferPut returns the code of the reply, which is Code_OUTCOME_UNKNOWN until there is one.
func (h *harness) deferPut(key string) *protocol.Code {
	h.t.Helper()
	request, code := &protocol.BeginRequest{Write: newWrite(key, 1)}, protocol.Code_OUTCOME_UNKNOWN
	h.Begin(request, func(_ *protocol.BeginResponse, err error) { code = protocol.GetCode(err) })
	require.Equal(h.t, protocol.Code_OUTCOME_UNKNOWN, code, "the Begin must wait")
	return &code
}

func (h *harness) requireNoQueue() {
	h.t.Helper()
	require.Empty(h.t, h.queues)
	require.Empty(h.t, h.unusedPositions)
}

func TestMutationsAreProposedInTheOrderOfTheirPositions(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		put, first, second := h.beginPut("k", 0), h.requestPosition("k", 0), h.requestPosition("k", 0)
		h.deleteAt(second, "k")
		h.Mutate(newDelete("k"), ignoreOutcome)
		h.commitPut(put)
		h.requireProposedAfter(0, "commit 2.1")
		h.deleteAt(first, "k")
		h.requireProposedAfter(0, "mutation", "mutation", "mutation")
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(first, "k"), "second use of a position")
		h.requireNoQueue()
	})
}

func TestPositionIsVoidOnceASuccessorHasPassedIt(t *testing.T) {
	for expected, startSuccessor := range map[string]func(*harness){
		"mutation":    func(h *harness) { h.deleteAt(h.requestPosition("k", 0), "k") },
		"prepare 2.1": func(h *harness) { h.deferPut("k") },
	} {
		runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
			stalled := h.requestPosition("k", 1)
			startSuccessor(h)
			h.requireProposedAfter(2*baseStallTimeout - tickInterval)
			h.requireProposedAfter(tickInterval, expected)
			require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(stalled, "k"))
			h.requireProposedAfter(time.Second / 2)
		})
	}
}

func TestPutsAndMutationsOfABusyKeyTakeTurns(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		first := h.requestPosition("k", 0)
		h.deferPut("k")
		second := h.requestPosition("k", 0)
		h.deferPut("k")
		require.Zero(t, second.Sequence, "position behind a put that has not begun")
		h.deleteAt(first, "k")
		h.requireProposedAfter(0, "mutation", "prepare 2.1", "prepare 2.2")

		h.deleteAt(second, "k")
		h.deferPut("k")
		h.commitPut(protocol.NewTransactionID(testTerm, 2))
		h.commitPut(protocol.NewTransactionID(testTerm, 1))
		h.requireProposedAfter(0, "commit 2.1", "commit 2.2", "mutation", "prepare 2.3")
	})
}

func TestUnusedPositionExpires(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		timely, late := h.requestPosition("k", 0), h.requestPosition("other", 0)
		h.requireProposedAfter(positionTimeout - tickInterval)
		h.deleteAt(timely, "k")
		h.requireProposedAfter(tickInterval, "mutation")
		h.requireNoQueue()
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(late, "other"))
	})
}

func TestForeignPositionIsRefused(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		granted := h.requestPosition("k", 0)
		ofOtherLeader := &protocol.QueueTicket{LeadershipId: granted.LeadershipId + 1, Sequence: granted.Sequence}
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(ofOtherLeader, "k"))
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(nil, "k"))
		require.Equal(t, protocol.Code_INVALID_ARGUMENT, *h.deleteAt(granted, "other"))
		h.requireProposedAfter(0)
		h.requireNoQueue()
	})
}

func TestPositionsAreBounded(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		for range maxPositionCount {
			require.NotZero(t, h.requestPosition("k", 0).Sequence)
		}
		var refusal error
		h.TakePosition(&protocol.PositionRequest{}, func(_ *protocol.QueueTicket, err error) { refusal = err })
		require.Equal(t, protocol.Code_OVERLOADED, protocol.GetCode(refusal))
	})
}

func TestEndOfTermAnswersEverythingBehindAPosition(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		unused := h.requestPosition("k", 0)
		deleteCode, beginCode := h.deleteAt(h.requestPosition("k", 0), "k"), h.deferPut("k")
		deferred := h.requestPosition("k", 0)

		h.setProposeError(consensus.ErrNotLeader)
		h.endTerm()
		synctest.Wait()
		require.Equal(t, protocol.Code_NOT_LEADER, *deleteCode)
		require.Equal(t, protocol.Code_NOT_LEADER, *beginCode)
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(unused, "k"))
		require.Equal(t, protocol.Code_ABORTED, *h.deleteAt(deferred, "k"))
		require.Zero(t, h.requestPosition("k", 0).Sequence)
		h.requireNoQueue()
	})
}
