package clocks

import "slices"

// peerClock is the last wall clock that another member has reported.
type peerClock struct {
	// offsetMillis is that clock minus the observer's monotonic clock.
	offsetMillis int64
	isOldRelease bool
}

func (m *Member) recordPeerClock(memberID uint64, reading Reading) {
	if reading.UnixMillis == 0 {
		return
	}
	if m.peerClocks == nil {
		m.peerClocks = map[uint64]peerClock{}
	}
	m.peerClocks[memberID] = peerClock{reading.UnixMillis - m.now.MonotonicMillis, reading.IsOldRelease}
}

// listAbsentEstimates returns the last wall clocks of the followers without recent readings, continued by the leader's
// monotonic clock. They replace the references that recent lacks during a rolling upgrade, in which members of an old
// release neither keep nor distribute any. They depend on the rate of the leader's clock, so nothing else uses them.
func (l *Leader) listAbsentEstimates(followerIDs []uint64, recent []estimate) (absent []estimate) {
	now, peerClocks := l.member.now, l.member.peerClocks
	if !slices.ContainsFunc(followerIDs, func(id uint64) bool { return peerClocks[id].isOldRelease }) ||
		!slices.ContainsFunc(recent, func(e estimate) bool { return e.referenceOffset == nil }) {
		return nil
	}
	for _, id := range followerIDs {
		if clock, ok := peerClocks[id]; ok && !l.samples[id].isRecent(now) {
			absent = append(absent, estimate{wall: newPoint(clock.offsetMillis + now.MonotonicMillis)})
		}
	}
	return absent
}
