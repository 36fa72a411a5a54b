package expiry

import (
	"time"

	"github.com/zalvora/zalstore/internal/metadata"
)

// scan is the leader's state of a metadata.LifecycleScan.
type scan struct {
	*metadata.LifecycleScan
	// isRunning is true within a cycle, and isQueued while schedule.queue holds the scan.
	isRunning, isQueued bool
	// isObsolete is set once the bucket's rules have another revision.
	isObsolete bool
	// progressTime is when the progress was last logged, or the cycle began.
	progressTime time.Time
}

// needsFirstCycle reports whether no cycle has begun since the rules were changed.
func (s *scan) needsFirstCycle() bool {
	return s.Progress.Revision != s.Lifecycle.Revision
}

// beginCycleIfDue continues a previous leader's cycle, or begins one if the rules have changed or a period has ended.
// Periods start at multiples of their length, so a daily one starts at midnight UTC, when ages of whole days end.
func (s *scan) beginCycleIfDue(nowUnixMillis int64) (isRunning bool) {
	progress, period := s.Progress, s.ID.GetPeriodMillis()
	if len(progress.Cursor) == 0 {
		// A longer delay was computed from clocks that have since been set back.
		delay := progress.NextCycleUnixMs - nowUnixMillis
		if progress.Revision == s.Lifecycle.Revision && delay > 0 && delay <= 2*period {
			return false
		}
		// The margin exceeds the jitter of the confirmed time, which could otherwise return to the previous day.
		margin := min(period/100, time.Minute.Milliseconds())
		progress.Revision = s.Lifecycle.Revision
		progress.NextCycleUnixMs = ((nowUnixMillis-margin)/period+1)*period + margin
	}
	s.isRunning, s.progressTime = true, time.Now()
	return true
}
