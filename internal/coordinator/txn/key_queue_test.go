package txn

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestCommitsOfOneKeyAreProposedInPrepareOrder(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		first, second, third, otherKey := h.beginPut("k", 0), h.beginPut("k", 0), h.beginPut("k", 0), h.beginPut("other", 0)
		h.commitPut(third)
		h.commitPut(second)
		h.commitPut(otherKey)
		h.requireProposedAfter(0, "commit 2.4")
		h.commitPut(first)
		h.requireProposedAfter(0, "commit 2.1", "commit 2.2", "commit 2.3")
		require.Empty(t, h.queues)
	})
}

func TestAbortReleasesSuccessors(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		first, second := h.beginPut("k", 0), h.beginPut("k", 0)
		h.commitPut(second)
		h.Abort(&protocol.Abort{TransactionId: first}, ignoreOutcome)
		h.requireProposedAfter(0, "abort 2.1", "commit 2.2")
	})
}

func TestStalledPredecessorsShareOneTimeout(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		first, _, third := h.beginPut("k", 0), h.beginPut("k", 0), h.beginPut("k", 0)
		h.commitPut(third)
		h.requireProposedAfter(baseStallTimeout - tickInterval)
		h.requireProposedAfter(tickInterval, "commit 2.3")
		h.commitPut(first)
		h.requireProposedAfter(0, "commit 2.1")
	})
}

func TestStallTimeoutDoublesWithEachRetry(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		h.beginPut("k", 0)
		h.beginPut("k", 2)
		h.beginPut("k", 0)
		h.commitPut(h.beginPut("k", 0))
		h.requireProposedAfter(4*baseStallTimeout - tickInterval)
		h.requireProposedAfter(tickInterval, "commit 2.4")
	})
}

func TestDeleteAbortsNoTransactionThatMakesProgress(t *testing.T) {
	runWithManager(t, "a b c", nil, func(_ *testing.T, h *harness) {
		first := h.beginPut("k", 0)
		h.Mutate(newDelete("k"), ignoreOutcome)
		h.deferPut("k")
		h.requireProposedAfter(0)
		h.commitPut(first)
		h.requireProposedAfter(0, "commit 2.1", "mutation", "prepare 2.2")

		h.Mutate(newDelete("k"), ignoreOutcome)
		h.requireProposedAfter(baseStallTimeout, "mutation")
	})
}

func TestUploadChunksTakeNoKeyLock(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		chunk := newWrite("k", 1)
		chunk.Owner.UploadId = 9
		_, err := h.tryBegin(&protocol.BeginRequest{Write: chunk})
		require.NoError(t, err)
		h.commitPut(h.beginPut("k", 0))
		h.requireProposedAfter(0, "commit 2.2")
	})
}

func TestEndOfTermRefusesWaitingCommands(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		var codes []protocol.Code
		recordCode := func(_ *protocol.Outcome, err error) { codes = append(codes, protocol.GetCode(err)) }
		h.beginPut("k", 0)
		h.Commit(&protocol.Commit{TransactionId: h.beginPut("k", 0)}, recordCode)
		h.Mutate(newDelete("k"), recordCode)

		h.setProposeError(consensus.ErrNotLeader)
		h.endTerm()
		synctest.Wait()
		// A handler may have loaded the manager just before the term ended.
		h.Mutate(newDelete("k"), recordCode)
		require.Equal(t, []protocol.Code{protocol.Code_NOT_LEADER, protocol.Code_NOT_LEADER, protocol.Code_NOT_LEADER}, codes)
	})
}
