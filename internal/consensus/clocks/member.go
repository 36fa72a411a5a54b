package clocks

// maxStepMillis is the longest step of a running member's monotonic clock. A longer one is a pause or a jump.
const maxStepMillis = 500

// Instant holds simultaneous values of one member's clocks.
type Instant struct {
	UnixMillis, MonotonicMillis int64
}

// Reading is what a member reports of its clocks.
type Reading struct {
	UnixMillis int64
	// ReferenceOffset is the reference minus UnixMillis, or nil without a reference.
	ReferenceOffset *int64
}

// Correction is what the sender of a message knows of the receiver's wall clock.
type Correction struct {
	// OffsetMillis is the time minus that clock. It is the receiver's last ReferenceOffset, or 0, unless IsAgreed is set.
	OffsetMillis int64
	// IsAgreed means that the sender leads a majority that agrees with its reference, and has measured OffsetMillis.
	IsAgreed bool
}

// Member is the state that a member keeps across terms. The zero value has no reference.
//
// The reference of a member with right clocks must be right after any pause or delay, because each majority relies on
// one such member.
type Member struct {
	now             Instant
	hasReference    bool
	referenceMillis int64
	// peerOffsets holds each other member's last ReferenceOffset.
	peerOffsets map[uint64]int64
}

// Advance sets the current instant for the methods of m and of its Leader. It must be called at every tick.
func (m *Member) Advance(now Instant) {
	m.referenceMillis += max(now.MonotonicMillis-m.now.MonotonicMillis, 0)
	m.now = now
}

// GetReading returns the member's report.
func (m *Member) GetReading() Reading {
	reading := Reading{UnixMillis: m.now.UnixMillis}
	if m.hasReference {
		reading.ReferenceOffset = new(m.referenceMillis - m.now.UnixMillis)
	}
	return reading
}

// GetCorrection returns the Correction that restores the reference of memberID after its restart.
func (m *Member) GetCorrection(memberID uint64) Correction {
	return Correction{OffsetMillis: m.peerOffsets[memberID]}
}

// Observe takes the reading and the correction of any message.
func (m *Member) Observe(senderID uint64, reading Reading, correction Correction) {
	correctedMillis := m.now.UnixMillis + correction.OffsetMillis
	if !m.hasReference && !correction.IsAgreed && correction.OffsetMillis != 0 {
		m.setReference(correctedMillis)
	}
	if reading.ReferenceOffset == nil {
		return
	}
	if m.peerOffsets == nil {
		m.peerOffsets = map[uint64]int64{}
	}
	m.peerOffsets[senderID] = *reading.ReferenceOffset
	// The two times differ if the message was delayed, or if the wall clock has stepped since the measurement.
	agreedMillis := reading.UnixMillis + *reading.ReferenceOffset
	if correction.IsAgreed && newPoint(agreedMillis).isNear(newPoint(correctedMillis), maxStepMillis) {
		m.setReference(agreedMillis)
	}
}

func (m *Member) setReference(unixMillis int64) {
	m.hasReference, m.referenceMillis = true, unixMillis
}

func (m *Member) matchesReference(unixMillis int64) bool {
	return newPoint(unixMillis).isNear(newPoint(m.referenceMillis), toleranceMillis)
}
