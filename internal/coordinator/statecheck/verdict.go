package statecheck

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// reports holds the reports of one round by address.
type reports = map[string]*protocol.StateReport

// measurement names something for which all healthy members have the same value.
type measurement struct {
	isRecount bool
	// position is the index of a sample or the epoch of a recount.
	position uint64
}

func (m measurement) String() string {
	if m.isRecount {
		return fmt.Sprintf("the recount of epoch %d", m.position)
	}
	return fmt.Sprintf("the fingerprint at index %d", m.position)
}

func getMeasurements(report *protocol.StateReport) map[measurement]uint64 {
	values := map[measurement]uint64{}
	for _, sample := range report.GetSamples() {
		values[measurement{position: sample.Index}] = sample.Fingerprint
	}
	if recount := report.GetRecount(); recount != nil {
		values[measurement{isRecount: true, position: recount.Epoch}] = recount.Difference
	}
	return values
}

// compareReports has two false results if the reports have too little in common. A match needs both a sample and a
// recount: a copy of a store that has lost a row has the right fingerprint, and one that has lost a batch has the right
// difference.
func compareReports(first, second *protocol.StateReport) (isMatch, isDifferent bool) {
	var hasSample, hasRecount bool
	secondValues := getMeasurements(second)
	for key, value := range getMeasurements(first) {
		if other, isCommon := secondValues[key]; isCommon {
			hasSample, hasRecount = hasSample || !key.isRecount, hasRecount || key.isRecount
			isDifferent = isDifferent || value != other
		}
	}
	return hasSample && hasRecount && !isDifferent, isDifferent
}

// round is what one member has learned from the others at one time.
type round struct {
	own *protocol.StateReport
	// voters includes the member itself, unless it is a learner.
	voters []string
	// hasCurrentVoters means that the member follows a leader or leads. Until then voters can be those of an old log, or
	// the initial members.
	hasCurrentVoters bool
	others           reports
	// leaderAddress leads term.
	leaderAddress string
	term          uint64
}

// isVerified reports whether the member matches verified voters that are a majority of the other voters, or all other
// voters. The second case lets a restored cluster, in which nobody is verified, begin.
func (r *round) isVerified() bool {
	var otherCount, matchCount, verifiedMatchCount int
	for _, address := range r.voters {
		if address == r.own.Address {
			continue
		}
		otherCount++
		if isMatch, _ := compareReports(r.own, r.others[address]); isMatch {
			matchCount++
			if r.others[address].IsVerified {
				verifiedMatchCount++
			}
		}
	}
	return r.own.Recount != nil && (verifiedMatchCount > otherCount/2 || matchCount == otherCount && !r.hasAlteredRows())
}

// hasAlteredRows reports whether the member's store, or one that it matches, has changed between two recounts. Copies
// of such a store agree with each other, which proves nothing.
func (r *round) hasAlteredRows() bool {
	for _, other := range r.others {
		if isMatch, _ := compareReports(r.own, other); isMatch && other.HasAlteredRows {
			return true
		}
	}
	return r.own.HasAlteredRows
}

// findMajorityAgainst returns the evidence if verified voters that are a majority of all voters agree on a value that
// differs from the member's own, and otherwise nil.
func (r *round) findMajorityAgainst() error {
	type claim struct {
		measurement
		value uint64
	}
	own, supporters := getMeasurements(r.own), map[claim][]string{}
	for _, address := range slices.Sorted(maps.Keys(r.others)) {
		if !r.others[address].IsVerified || !slices.Contains(r.voters, address) {
			continue
		}
		for key, value := range getMeasurements(r.others[address]) {
			if ownValue, isCommon := own[key]; isCommon && ownValue != value {
				against := claim{key, value}
				supporters[against] = append(supporters[against], address)
				if len(supporters[against]) > len(r.voters)/2 {
					return fmt.Errorf("%v is %016x here, but %016x on the voters %q",
						key, ownValue, value, supporters[against])
				}
			}
		}
	}
	return nil
}
