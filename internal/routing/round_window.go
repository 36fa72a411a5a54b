package routing

import "time"

// A round costs the client and each voter a write and a wake-up, however many lookups it serves. A busy router
// therefore holds a round back until it has its target number of lookups, at most maxRoundWindow after the last round.
//
// The request rate cannot give that target: a few sequential callers have a high rate, but send nothing more while they
// wait. Instead, an occasional probe round waits for the whole window and counts the lookups that do arrive. The target
// is half of that, so that the other half of the callers keep the cluster busy (journal/round-window.md).
const (
	maxRoundWindow = 4 * time.Millisecond
	// A probe ends early at maxProbeLookupCount.
	maxProbeLookupCount = 64
	probeInterval       = 200 * time.Millisecond
	// peakDecay is the weight of the last peak in the next probe.
	peakDecay = 0.875
	// After maxMissCount consecutive rounds below the target, the load has fallen.
	maxMissCount = 6
)

// roundWindow selects the number of lookups for which a round waits. The zero value waits for none.
type roundWindow struct {
	// peakCount is the decaying maximum of the lookups in a probe.
	peakCount float64
	missCount int
	probeTime time.Time
	// isProbing makes the next round a probe.
	isProbing bool
}

// getTarget returns the number of lookups from which the next round is no longer held back.
func (w *roundWindow) getTarget() int {
	if w.isProbing {
		return maxProbeLookupCount
	}
	return max(int(w.peakCount/2), 1)
}

// recordRound adapts the target to a round that starts now, at interval after the last one.
func (w *roundWindow) recordRound(lookupCount int, now time.Time, interval time.Duration) {
	switch {
	case w.isProbing:
		w.peakCount, w.isProbing, w.probeTime = max(float64(lookupCount), w.peakCount*peakDecay), false, now
	case lookupCount >= w.getTarget():
		w.missCount = 0
	default:
		w.missCount++
	}
	if w.missCount >= maxMissCount || interval >= probeInterval {
		w.peakCount, w.missCount = float64(lookupCount), 0
	}
	// A lone caller never has two lookups in a round, so it starts no probe.
	w.isProbing = lookupCount > 1 && now.Sub(w.probeTime) >= probeInterval
}
