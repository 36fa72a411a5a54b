package routing

import "time"

// The requests of a saturated process wait for its CPUs anyway, so its rounds can wait longer than the roundWindow at
// no cost. That matters with several cells, each of which gets only a part of the lookups (journal/round-window.md).
const (
	// A process has a backlog from minBacklogCallCount calls in progress, of any kind and to any cell.
	minBacklogCallCount = 192
	backlogRoundWindow  = 2 * maxRoundWindow
	backlogReadDelay    = 4 * maxReadDelay
	// minBacklogGetCount keeps a few gets from waiting because of many puts.
	minBacklogGetCount = 16
)

// roundLimits bounds the waits of one round.
type roundLimits struct {
	// minLookupCount raises the target of the roundWindow.
	minLookupCount    int
	window, readDelay time.Duration
}

// selectRoundLimits returns the limits for callCount calls of the process and getCount gets of the router in progress.
func selectRoundLimits(callCount, getCount int64) roundLimits {
	if callCount < minBacklogCallCount || getCount < minBacklogGetCount {
		return roundLimits{window: maxRoundWindow, readDelay: maxReadDelay}
	}
	return roundLimits{minLookupCount: int(getCount / 2), window: backlogRoundWindow, readDelay: backlogReadDelay}
}

// AddActiveGets changes the number of gets between their LookUpInRound and the end of their first read by delta.
func (r *Router) AddActiveGets(delta int64) {
	r.rounds.activeGetCount.Add(delta)
}
