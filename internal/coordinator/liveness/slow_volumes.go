package liveness

import (
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The constants of R22.
const (
	// A latency is excessive above slowFactor times its reference plus a margin: lateVoteMargin for a single vote, and
	// nodeMargin for what a node does in one LatencyInterval.
	slowFactor     = 2
	lateVoteMargin = 2 * time.Millisecond
	nodeMargin     = 10 * time.Millisecond
	// lateShareMargin is the corresponding margin for the share of late votes.
	lateShareMargin = 0.5
	// slowEvidenceDuration is how long a symptom must last.
	slowEvidenceDuration = 3 * time.Second
	minLateVoteCount     = 3
	minSlowDuration      = 10 * time.Second
	maxSlowDuration      = time.Minute
	// Reads avoid the slow volumes only while they are at most one in volumesPerAvoidedVolume.
	volumesPerAvoidedVolume = 8
)

// voteScore decides from its votes whether a volume is slow (R22).
type voteScore struct {
	// current is the sample of this LatencyInterval, and sinceReturn that since the last slow period.
	current, sinceReturn voteSample
	// last is that of the last interval with a vote.
	last voteSample
	// excessDuration adds up the consecutive excessive intervals, skipping those without a vote.
	excessDuration time.Duration
	// slowDuration is the length of the last slow period, or 0 once the volume has proved to be healthy after it.
	slowDuration time.Duration
	slowUntil    time.Time
	// The latencies are those of the last late vote.
	lateLatency, secondVoteLatency time.Duration
	symptom                        string
}

// addVote takes a secondVoteLatency of 0 for a vote on which the client gave up.
func (s *voteScore) addVote(now time.Time, latency, secondVoteLatency time.Duration) {
	if now.Before(s.slowUntil) {
		return
	}
	delay := protocol.SlowVoteMargin
	if secondVoteLatency > 0 {
		delay = latency - slowFactor*secondVoteLatency - lateVoteMargin
	}
	s.current.addDelay(delay)
	if s.sinceReturn.addDelay(delay); delay > 0 {
		s.lateLatency, s.secondVoteLatency = latency, secondVoteLatency
	}
}

// endInterval evaluates the votes of the last LatencyInterval.
func (s *voteScore) endInterval(limits voteLimits) {
	if s.current.count == 0 {
		return
	}
	s.current = voteSample{}
	if s.excessDuration += LatencyInterval; !s.last.exceeds(limits) {
		if s.excessDuration = 0; time.Since(s.slowUntil) >= slowEvidenceDuration {
			s.slowDuration = 0
		}
	} else if s.excessDuration >= slowEvidenceDuration {
		s.beginSlowPeriod()
	}
}

// checkReturn does not wait for further evidence about a volume that has just been slow.
func (s *voteScore) checkReturn(limits voteLimits) {
	if s.slowDuration > 0 && s.sinceReturn.lateCount >= minLateVoteCount && s.sinceReturn.exceeds(limits) {
		s.beginSlowPeriod()
	}
}

func (s *voteScore) beginSlowPeriod() {
	s.slowDuration = min(max(2*s.slowDuration, minSlowDuration), maxSlowDuration)
	s.slowUntil, s.symptom = time.Now().Add(s.slowDuration), "clients give up on its votes"
	s.current, s.sinceReturn, s.excessDuration = voteSample{}, voteSample{}, 0
	if s.secondVoteLatency > 0 {
		s.symptom = fmt.Sprintf("votes take %v, and those of other volumes %v",
			roundLatency(s.lateLatency), roundLatency(s.secondVoteLatency))
	}
}

// evaluateVoteLatencies runs at every tick, and requires t.mutex.
func (t *Tracker) evaluateVoteLatencies() {
	t.voteIntervalAge = (t.voteIntervalAge + tickInterval) % LatencyInterval
	if t.voteIntervalAge == 0 {
		t.voteLimits = computeVoteLimits(t.collectVoteSamples())
	}
	for _, volume := range t.volumes {
		score := &t.getHistory(volume.VolumeId).votes
		if score.checkReturn(t.voteLimits); t.voteIntervalAge == 0 {
			score.endInterval(t.voteLimits)
		}
	}
}

// collectVoteSamples returns the last sample of each live volume. A slow one keeps its own, so that avoiding some
// volumes does not lower the limits for the others.
func (t *Tracker) collectVoteSamples() (samples []voteSample) {
	for _, volume := range t.volumes {
		history := t.getHistory(volume.VolumeId)
		if score := &history.votes; score.current.count > 0 {
			score.last = score.current
		}
		if history.health.IsLive {
			samples = append(samples, history.votes.last)
		}
	}
	return samples
}

func (s *voteScore) updateHealth(health *Health) {
	if !health.IsLive {
		*s = voteScore{}
	}
	sinceReturn := time.Since(s.slowUntil)
	if health.SlowReason, health.IsReadLast = "", sinceReturn < slowEvidenceDuration; sinceReturn < 0 {
		health.SlowReason, health.IsPreferred = s.symptom, false
	}
}

func roundLatency(latency time.Duration) time.Duration {
	return latency.Round(100 * time.Microsecond)
}

// RecordVotes scores the votes that a client reports. The result takes effect at the next tick.
func (t *Tracker) RecordVotes(votes *protocol.VoteLatencies) {
	count := min(len(votes.GetVolumeIds()), len(votes.GetMicros()), len(votes.GetSecondVoteMicros()))
	if count == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for index, id := range votes.VolumeIds[:count] {
		if history := t.histories[id]; history != nil {
			history.votes.addVote(now, time.Duration(votes.Micros[index])*time.Microsecond,
				time.Duration(votes.SecondVoteMicros[index])*time.Microsecond)
		}
	}
}

// listReadLast returns nil if the remaining volumes could be overloaded by the reads of the slow ones.
func listReadLast(volumes []*Volume) (ids []protocol.VolumeID) {
	for _, volume := range volumes {
		if volume.IsReadLast {
			ids = append(ids, volume.VolumeId)
		}
	}
	if len(ids)*volumesPerAvoidedVolume > len(volumes) {
		return nil
	}
	return ids
}
