package rollback

import (
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A call costs the leader as much CPU time as a put, and its volume a sync. With hundreds of volumes, few puts of one
// log entry share a call, so the calls start in rounds that are limited to 20,000 calls per second. Fewer than 6,000
// puts per second stay below that limit (journal/batched-commits.md).
const (
	roundIntervalPerCall = 50 * time.Microsecond
	// A pause below minRoundInterval is shorter than a sync, and needs no timer.
	minRoundInterval = time.Millisecond
	maxRoundInterval = 15 * time.Millisecond
)

// runRounds calls startCall for each due volume, until none is due at the start of a round.
func (q *markQueues) runRounds(startCall func(protocol.VolumeID)) {
	for due := q.takeDueVolumes(); len(due) > 0; due = q.takeDueVolumes() {
		interval, startTime := min(time.Duration(len(due))*roundIntervalPerCall, maxRoundInterval), time.Now()
		for _, id := range due {
			startCall(id)
		}
		if interval >= minRoundInterval {
			time.Sleep(interval - time.Since(startTime))
		}
	}
}
