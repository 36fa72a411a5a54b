package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestRepeatedOutcomesAreMergedIntoTheirFirstRow(t *testing.T) {
	newOutcome := func(requestID, content string, remainingMillis int64) *protocol.MovedOutcome {
		return &protocol.MovedOutcome{
			RequestId: []byte(requestID), Outcome: []byte(content), RemainingMillis: remainingMillis,
		}
	}
	type outcomes = []*protocol.MovedOutcome
	require.Equal(t, []*protocol.OutcomePage{
		{Start: 5, End: 6, Outcomes: outcomes{newOutcome("extended", "ok", 3), newOutcome("changed", "refusal", 1)}},
		{Start: 6, End: 12, Outcomes: outcomes{newOutcome("changed", "ok", 2), newOutcome("shortened", "ok", 9)}},
		{Start: 12, End: 14, IsLast: true},
	}, mergeRepeatedOutcomes([]*protocol.OutcomePage{
		{Start: 5, End: 6, Outcomes: outcomes{newOutcome("extended", "ok", 1), newOutcome("changed", "refusal", 1)}},
		{Start: 6, End: 9, Outcomes: outcomes{newOutcome("extended", "ok", 2)}},
		{Start: 9, End: 12, Outcomes: outcomes{newOutcome("changed", "ok", 2), newOutcome("shortened", "ok", 9)}},
		{Start: 12, End: 14, IsLast: true, Outcomes: outcomes{
			newOutcome("extended", "ok", 3), newOutcome("shortened", "ok", 8),
		}},
	}))
}
