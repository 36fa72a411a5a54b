package clocks

import (
	"slices"
)

// maxStepMillis is the longest step of a running member's monotonic clock. A longer one is a pause or a jump.
const maxStepMillis = 500

// Instant holds simultaneous values of one member's clocks.
type Instant struct {
	UnixMillis, MonotonicMillis int64
}

// Reading is what a member reports of its clocks.
type Reading struct {
	// UnixMillis is 0 from a member of the first release.
	UnixMillis int64
	// ReferenceOffsets holds the reference minus UnixMillis, and is empty without a reference. After a step that was
	// either a jump or a pause, it holds one value for each case.
	ReferenceOffsets []int64
}

// Member is the state that a member keeps across terms. The zero value has no reference.
type Member struct {
	now          Instant
	hasReference bool
	// referenceMillis excludes the steps above maxStepMillis, whose sum is skippedMillis.
	referenceMillis, skippedMillis int64
	// peerOffsets holds the first of each other member's last ReferenceOffsets.
	peerOffsets map[uint64]int64
}

// Advance sets the current instant for the methods of m and of its Leader. It must be called at every tick.
func (m *Member) Advance(now Instant) {
	if step := now.MonotonicMillis - m.now.MonotonicMillis; 0 <= step && step <= maxStepMillis {
		m.referenceMillis += step
	} else {
		m.skippedMillis += step
	}
	m.now = now
}

// GetReading returns the member's report.
func (m *Member) GetReading() Reading {
	reading, offset := Reading{UnixMillis: m.now.UnixMillis}, m.referenceMillis-m.now.UnixMillis
	if m.hasReference {
		reading.ReferenceOffsets = slices.Compact([]int64{offset, offset + m.skippedMillis})
	}
	return reading
}

// GetPeerOffset returns the last known reference offset of memberID, or 0.
func (m *Member) GetPeerOffset(memberID uint64) int64 {
	return m.peerOffsets[memberID]
}

// Observe takes the reading of any message. isAgreed is the sender's Verdict.IsAgreed if it leads. ownOffset is the
// sender's GetPeerOffset for this member, which restores the reference after a restart.
func (m *Member) Observe(senderID uint64, reading Reading, isAgreed bool, ownOffset int64) {
	if len(reading.ReferenceOffsets) > 0 {
		if m.peerOffsets == nil {
			m.peerOffsets = map[uint64]int64{}
		}
		if m.peerOffsets[senderID] = reading.ReferenceOffsets[0]; isAgreed {
			m.setReference(reading.UnixMillis + reading.ReferenceOffsets[0])
		}
	}
	if !m.hasReference && ownOffset != 0 {
		m.setReference(m.now.UnixMillis + ownOffset)
	}
}

func (m *Member) setReference(unixMillis int64) {
	m.hasReference, m.referenceMillis, m.skippedMillis = true, unixMillis, 0
}

func (m *Member) matchesReference(unixMillis int64) bool {
	return newPoint(unixMillis).isNear(newPoint(m.referenceMillis), toleranceMillis) ||
		newPoint(unixMillis).isNear(newPoint(m.referenceMillis+m.skippedMillis), toleranceMillis)
}
