package clocks

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	// toleranceMillis is the difference up to which two clocks agree. A date that is uncertain becomes certain only
	// at hysteresisMillis less.
	toleranceMillis  = 1000
	hysteresisMillis = 100
	// A reading counts for maxReadingAgeMillis after its arrival, if its round trip took at most maxRoundTripMillis.
	maxReadingAgeMillis = 1000
	maxRoundTripMillis  = 5000
	// stepDelayMillis is how long a step of the majority's time must last before it is confirmed. Two clocks that are
	// wrong one after the other seem to be wrong together while the first one's reading counts.
	stepDelayMillis = 3 * maxReadingAgeMillis
)

// sample is what a leader knows of another member's clocks.
type sample struct {
	Reading
	// arrivalMillis is on the leader's monotonic clock, and offset is the member's wall clock minus that clock.
	arrivalMillis int64
	offset        interval
	// elapsedLimitMillis is the duration of the term that the member's readings allow.
	elapsedLimitMillis int64
}

func (s *sample) isRecent(now Instant) bool {
	return s != nil && s.arrivalMillis <= now.MonotonicMillis &&
		now.MonotonicMillis-s.arrivalMillis <= maxReadingAgeMillis
}

// Verdict is the time by the clocks of a majority.
type Verdict struct {
	// DateUnixMillis is only an upper bound of the time unless IsCertain is set.
	DateUnixMillis int64
	IsCertain      bool
	// IsAgreed means that the wall clocks alone give the date, and that the leader's reference equals it.
	IsAgreed bool
	// ConfirmedUnixMillis is a time that the wall clocks of a majority have reached, or 0.
	ConfirmedUnixMillis int64
}

// Leader is the state of one term of a member that leads. The parameter followerIDs of its methods lists the other
// voters.
type Leader struct {
	member     *Member
	samples    map[uint64]*sample
	elapsed    Elapsed
	wasCertain bool
	// agreementEndMillis is the monotonic time from which the last verdict no longer counts as agreed.
	agreementEndMillis int64
	// matchMillis is the elapsed time at which the date last did not contradict the member's reference.
	matchMillis int64
}

// NewLeader begins a term at the member's current instant.
func NewLeader(member *Member) *Leader {
	return &Leader{
		member: member, samples: map[uint64]*sample{}, agreementEndMillis: math.MinInt64,
		elapsed: Elapsed{monotonicMillis: member.now.MonotonicMillis, limitMillis: maxUnconfirmedMillis},
	}
}

// NewProbe returns the value that a member must return with its reading.
func (l *Leader) NewProbe() []byte {
	return binary.AppendVarint(nil, l.member.now.MonotonicMillis)
}

// AddReading takes a member's response to a probe of this term.
func (l *Leader) AddReading(memberID uint64, probe []byte, reading Reading) {
	now := l.member.now
	sendMillis, size := binary.Varint(probe)
	if size <= 0 || sendMillis > now.MonotonicMillis || now.MonotonicMillis-sendMillis > maxRoundTripMillis {
		return
	}
	previous := l.samples[memberID]
	// Both clocks are truncated to milliseconds, which widens the interval by 1 at each end.
	offset := interval{reading.UnixMillis - now.MonotonicMillis - 1, reading.UnixMillis - sendMillis + 1}
	if previous.isRecent(now) && previous.offset.isNear(offset, 0) {
		offset = interval{previous.offset.clamp(offset.earliest), previous.offset.clamp(offset.latest)}
	}
	next := &sample{Reading: reading, arrivalMillis: now.MonotonicMillis, offset: offset}
	next.elapsedLimitMillis = l.computeElapsedLimit(previous, next)
	l.samples[memberID] = next
}

// Evaluate returns the current verdict, and maintains the member's reference. It fails unless a majority of the voters
// has recent readings.
func (l *Leader) Evaluate(followerIDs []uint64) (verdict Verdict, ok bool) {
	member, majorityCount := l.member, (len(followerIDs)+1)/2+1
	l.agreementEndMillis = math.MinInt64
	estimates, reportedMillis := l.listEstimates(followerIDs)
	if len(estimates) < majorityCount {
		l.matchMillis = l.elapsed.Millis
		return Verdict{}, false
	}
	maxGapMillis := int64(toleranceMillis)
	if !l.wasCertain {
		maxGapMillis -= hysteresisMillis
	}
	lower, upper := computeBounds(estimates, majorityCount)
	areWallsClose := lower.isNear(upper, maxGapMillis)
	verdict = Verdict{DateUnixMillis: upper.clamp(member.now.UnixMillis), IsCertain: areWallsClose}
	if !areWallsClose {
		supported, isSupported := findSupportedTime(estimates, majorityCount, maxGapMillis)
		if isSupported && supported.isNear(interval{lower.earliest, upper.latest}, maxGapMillis) {
			verdict = Verdict{DateUnixMillis: supported.clamp(member.now.UnixMillis), IsCertain: true}
		}
	}
	if l.wasCertain = verdict.IsCertain; !verdict.IsCertain {
		l.matchMillis = l.elapsed.Millis
		return verdict, true
	}

	isMatch := member.hasReference && member.matchesReference(verdict.DateUnixMillis)
	if member.hasReference && !isMatch && l.elapsed.Millis-l.matchMillis < stepDelayMillis {
		return verdict, true
	}
	// A reference that followed the date which it has itself selected could follow a drifting clock.
	if areWallsClose || !isMatch {
		member.setReference(verdict.DateUnixMillis)
	}
	l.matchMillis, verdict.IsAgreed = l.elapsed.Millis, areWallsClose
	if verdict.IsAgreed {
		l.agreementEndMillis = member.now.MonotonicMillis + maxStepMillis
	}
	if slices.Sort(reportedMillis); len(reportedMillis) >= majorityCount {
		verdict.ConfirmedUnixMillis = reportedMillis[len(reportedMillis)-majorityCount]
	}
	return verdict, true
}

// GetCorrection returns the Correction for memberID. It is not agreed after a step of the monotonic clock, which has
// moved the reference.
func (l *Leader) GetCorrection(memberID uint64) Correction {
	now, s := l.member.now, l.samples[memberID]
	if now.MonotonicMillis >= l.agreementEndMillis || !s.isRecent(now) {
		return l.member.GetCorrection(memberID)
	}
	return Correction{OffsetMillis: l.member.referenceMillis - now.MonotonicMillis - s.offset.earliest, IsAgreed: true}
}

// listEstimates returns the clocks of the leader and of the followers with recent readings, and their wall clocks as
// reported.
func (l *Leader) listEstimates(followerIDs []uint64) (estimates []estimate, reportedMillis []int64) {
	now := l.member.now
	own := estimate{newPoint(now.UnixMillis), l.member.GetReading().ReferenceOffset}
	estimates, reportedMillis = []estimate{own}, []int64{now.UnixMillis}
	for _, id := range followerIDs {
		if s := l.samples[id]; s.isRecent(now) {
			estimates = append(estimates, estimate{s.offset.add(now.MonotonicMillis), s.ReferenceOffset})
			reportedMillis = append(reportedMillis, s.UnixMillis)
		}
	}
	return estimates, reportedMillis
}
