package clocks

import (
	"cmp"
	"slices"
)

// interval contains the value of a clock.
type interval struct {
	earliest, latest int64
}

func newPoint(millis int64) interval {
	return interval{millis, millis}
}

func (i interval) add(millis int64) interval {
	return interval{i.earliest + millis, i.latest + millis}
}

func (i interval) clamp(millis int64) int64 {
	return min(max(millis, i.earliest), i.latest)
}

func (i interval) isNear(other interval, maxGapMillis int64) bool {
	return max(i.earliest-other.latest, other.earliest-i.latest) <= maxGapMillis
}

func compareIntervals(a, b interval) int {
	return cmp.Compare(a.earliest, b.earliest)
}

// estimate holds the current values of one voter's clocks.
type estimate struct {
	wall            interval
	referenceOffset *int64
}

func (e estimate) supportsTime(candidate interval, maxGapMillis int64) bool {
	return e.wall.isNear(candidate, maxGapMillis) ||
		e.referenceOffset != nil && e.wall.add(*e.referenceOffset).isNear(candidate, maxGapMillis)
}

// computeBounds returns the latest time that majorityCount wall clocks have reached, and the earliest that as many have
// not passed. The true time lies between the two while most clocks are right.
func computeBounds(estimates []estimate, majorityCount int) (lower, upper interval) {
	earliest, latest := make([]int64, len(estimates)), make([]int64, len(estimates))
	for index, e := range estimates {
		earliest[index], latest[index] = e.wall.earliest, e.wall.latest
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	lowerIndex, upperIndex := len(estimates)-majorityCount, majorityCount-1
	return interval{earliest[lowerIndex], latest[lowerIndex]}, interval{earliest[upperIndex], latest[upperIndex]}
}

// findSupportedTime returns the time that majorityCount of estimates support, preferably that of a wall clock. It fails
// if there is none, or if there are several that contradict each other.
func findSupportedTime(estimates []estimate, majorityCount int, maxGapMillis int64) (result interval, ok bool) {
	isSupported := func(candidate interval) bool {
		count := 0
		for _, e := range estimates {
			if e.supportsTime(candidate, maxGapMillis) {
				count++
			}
		}
		return count >= majorityCount
	}
	var walls, references []interval
	for _, e := range estimates {
		if isSupported(e.wall) {
			walls = append(walls, e.wall)
		}
		if e.referenceOffset != nil {
			if reference := e.wall.add(*e.referenceOffset); isSupported(reference) {
				references = append(references, reference)
			}
		}
	}
	switch {
	case len(walls) > 0:
		result = slices.MaxFunc(walls, compareIntervals)
	case len(references) > 0:
		result = slices.MaxFunc(references, compareIntervals)
	default:
		return interval{}, false
	}
	return result, !slices.ContainsFunc(append(walls, references...), func(other interval) bool {
		return !other.isNear(result, 2*maxGapMillis)
	})
}
