package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestOnlyOutcomesThatALaterRowCoversAreRemoved(t *testing.T) {
	newOutcome := func(requestID, content string, remainingMillis int64) *protocol.MovedOutcome {
		return &protocol.MovedOutcome{
			RequestId: []byte(requestID), Outcome: []byte(content), RemainingMillis: remainingMillis,
		}
	}
	earlier := []*protocol.MovedOutcome{newOutcome("changed", "refusal", 1), newOutcome("shortened", "ok", 9)}
	later := []*protocol.MovedOutcome{
		newOutcome("extended", "ok", 3), newOutcome("changed", "ok", 2), newOutcome("shortened", "ok", 8),
	}
	require.Equal(t, []*protocol.OutcomePage{
		{Start: 5, End: 9, Outcomes: earlier}, {Start: 9, End: 12, Outcomes: later}, {Start: 12, End: 12, IsLast: true},
	}, removeSupersededOutcomes([]*protocol.OutcomePage{
		{Start: 5, End: 6, Outcomes: []*protocol.MovedOutcome{newOutcome("extended", "ok", 1)}},
		{Start: 6, End: 9, Outcomes: []*protocol.MovedOutcome{earlier[0], newOutcome("extended", "ok", 2), earlier[1]}},
		{Start: 9, End: 12, Outcomes: later},
		{Start: 12, End: 12, IsLast: true},
	}))
}
