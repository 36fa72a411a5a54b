package chunkio

import (
	"hash/maphash"
	"time"

	"github.com/zalvora/zalstore/internal/base/admission"
)

const (
	// arrivalRetention covers one attempt and the longest backoff of the AWS SDKs, which is 20 s.
	arrivalRetention = 90 * time.Second
	// maxArrivalCount bounds one generation of an arrivalTable.
	maxArrivalCount = 1 << 15
)

var arrivalSeed = maphash.MakeSeed()

// arrivalKey is equal for the attempts of one request. A collision changes only the order of the queue.
type arrivalKey struct {
	caller   *admission.Caller
	nameHash uint64
}

// arrivalTable lets the retry of a refused request keep its position in the queue. Each attempt would otherwise be an
// independent trial, and one of the many parts of an upload would fail them all.
type arrivalTable struct {
	current, previous map[arrivalKey]time.Time
	rotationTime      time.Time
}

// recordArrival returns the arrivalTime of the first attempt of key, and keeps it for at least arrivalRetention.
func (t *arrivalTable) recordArrival(key arrivalKey, arrivalTime time.Time) time.Time {
	if age := time.Since(t.rotationTime); age >= arrivalRetention {
		t.previous, t.current, t.rotationTime = t.current, map[arrivalKey]time.Time{}, time.Now()
		if age >= 2*arrivalRetention {
			t.previous = nil
		}
	}
	firstTime, isKnown := t.current[key]
	if !isKnown {
		if firstTime, isKnown = t.previous[key]; !isKnown {
			firstTime = arrivalTime
		}
	}
	if len(t.current) < maxArrivalCount {
		t.current[key] = firstTime
	}
	return firstTime
}

func (t *arrivalTable) remove(key arrivalKey) {
	delete(t.current, key)
	delete(t.previous, key)
}
