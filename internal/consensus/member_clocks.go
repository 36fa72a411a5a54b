package consensus

import (
	"slices"
	"time"
)

const (
	// maxClockErrorMillis is how far the leader's wall clock may be from the majority's before that one dates entries.
	// It exceeds the delay of a message, by which another member's clock seems to be behind.
	maxClockErrorMillis = 500
	clockWindowTicks    = ticksPerSecond
)

// clockOffset is a member's wall clock minus the leader's monotonic one, in milliseconds. A delayed message gives too
// low a value, so the highest one of the last two windows with a message counts. That of a member which is down stays
// valid.
type clockOffset struct {
	window            int
	current, previous int64
}

// memberClocks holds what a leader knows of the other members' wall clocks.
type memberClocks struct {
	startTime time.Time
	offsets   map[uint64]clockOffset
}

func newMemberClocks() memberClocks {
	return memberClocks{startTime: time.Now(), offsets: map[uint64]clockOffset{}}
}

func (c *memberClocks) addSample(memberID uint64, unixMillis int64, tickCount int) {
	sample, window := unixMillis-time.Since(c.startTime).Milliseconds(), tickCount/clockWindowTicks
	switch offset, ok := c.offsets[memberID]; {
	case !ok:
		c.offsets[memberID] = clockOffset{window, sample, sample}
	case offset.window != window:
		c.offsets[memberID] = clockOffset{window, sample, offset.current}
	case sample > offset.current:
		c.offsets[memberID] = clockOffset{window, sample, offset.previous}
	}
}

// getUnixMillis returns the date of a new entry. Unless the leader's clock is close to it, that is the latest time
// which the clocks of a majority of the voters have reached. Members that support only cluster version 0 report no
// clock.
func (l *leaderState) getUnixMillis() int64 {
	ownMillis, elapsedMillis := l.node.config.GetWallTime().UnixMilli(), time.Since(l.clocks.startTime).Milliseconds()
	voters := l.configurations.getApplied().Voters
	readings := append(make([]int64, 0, maxMemberCount), ownMillis)
	for _, address := range voters {
		if offset, ok := l.clocks.offsets[getMemberID(address)]; ok {
			readings = append(readings, max(offset.current, offset.previous)+elapsedMillis)
		}
	}
	majorityCount := len(voters)/2 + 1
	if len(readings) < majorityCount {
		return ownMillis
	}
	slices.Sort(readings)
	majorityMillis := readings[len(readings)-majorityCount]
	if max(ownMillis-majorityMillis, majorityMillis-ownMillis) > maxClockErrorMillis {
		return majorityMillis
	}
	return ownMillis
}
