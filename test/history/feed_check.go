package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// ErrWrongFeed means that a change feed has a gap, a phantom or a wrong order.
var ErrWrongFeed = errors.New("feed differs from the history")

// Event is one change in a feed. Its Kind is KindPut, KindDelete, KindDeleteVersion or KindTag.
type Event struct {
	Cell      int    `json:"cell,omitempty"`
	Sequence  int64  `json:"sequence"`
	Kind      Kind   `json:"kind"`
	Key       string `json:"key"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
}

// eventCause summarizes the operations whose events would be indistinguishable.
type eventCause struct {
	first                          *Operation
	minCount, maxCount, eventCount int
	earliestTime, latestTime       time.Duration
}

// feedReplay applies the events of one feed in order.
type feedReplay struct {
	configurations
	// causes is indexed by the results of identifyCause.
	causes map[Event]*eventCause
	keys   map[string]versionedState
	cells  map[int]*cellReplay
	// allowsGaps is Operation.MovesSlots. The causes and the last listing still reveal a missing event.
	allowsGaps bool
	// endTime is the start of the last read that reached the end of the feed.
	endTime time.Duration
}

// cellReplay is the state of the events of one cell, which are in the order of their changes.
type cellReplay struct {
	lastSequence int64
	// minTime precedes the changes of all further events.
	minTime time.Duration
	// changedKey is set if the last event removed a version and thereby changed that key's current object.
	changedKey string
}

// checkFeeds requires that each feed was read to its end before the last listing of its bucket's versions.
func checkFeeds(operations []Operation) (violations []error) {
	for _, operation := range operations {
		if operation.EnablesFeed && operation.Outcome == OutcomeOK {
			if err := checkFeed(operations, operation.Key, operation.MovesSlots); err != nil {
				violations = append(violations, fmt.Errorf("%w: prefix %q: %w", ErrWrongFeed, operation.Key, err))
			}
		}
	}
	return violations
}

func checkFeed(operations []Operation, prefix string, allowsGaps bool) error {
	replay := feedReplay{
		configurations: collectConfigurations(operations),
		causes:         collectCauses(operations, prefix),
		keys:           make(map[string]versionedState),
		cells:          make(map[int]*cellReplay),
		allowsGaps:     allowsGaps,
	}
	var finalVersions []Version
	for _, operation := range operations {
		if operation.Key != prefix || operation.Outcome != OutcomeOK {
			continue
		}
		for _, event := range operation.Events {
			if err := replay.applyEvent(event); err != nil {
				return fmt.Errorf("event %+v %w", event, err)
			}
		}
		if operation.ReachesFeedEnd {
			replay.endTime = max(replay.endTime, operation.CallTime)
		} else if operation.Kind == KindListVersions {
			finalVersions = operation.Versions
		}
	}
	for _, cause := range replay.causes {
		if cause.eventCount < cause.minCount {
			return fmt.Errorf("%d events, expected at least %d, for %v", cause.eventCount, cause.minCount, cause.first)
		}
	}
	return replay.compareWithListing(finalVersions)
}

func identifyCause(kind Kind, key, etag, versionID string) Event {
	if kind == KindComplete {
		kind = KindPut
	}
	if kind != KindPut {
		etag = ""
	}
	if versionID == nullVersionID {
		versionID = ""
	}
	// Before versioning is first enabled, a delete of the null version is a delete of the key.
	if kind == KindDeleteVersion && versionID == "" {
		kind = KindDelete
	}
	return Event{Kind: kind, Key: key, ETag: etag, VersionID: versionID}
}

func collectCauses(operations []Operation, prefix string) map[Event]*eventCause {
	causes := make(map[Event]*eventCause)
	for index := range operations {
		operation := &operations[index]
		if !operation.Kind.changesKey() || !operation.mayHaveApplied() || !strings.HasPrefix(operation.Key, prefix) {
			continue
		}
		identity := identifyCause(operation.Kind, operation.Key, operation.ETag, operation.VersionID)
		cause := causes[identity]
		if cause == nil {
			cause = &eventCause{first: operation, earliestTime: operation.CallTime}
			causes[identity] = cause
		}
		cause.earliestTime = min(cause.earliestTime, operation.CallTime)
		cause.latestTime = max(cause.latestTime, operation.getLatestEffectTime())
		cause.maxCount++
		mayFindNothing := operation.Kind == KindDeleteVersion ||
			operation.Kind == KindDelete && operation.VersionID == "" && operation.Condition.IfMatch == ""
		if operation.Outcome == OutcomeOK && !mayFindNothing {
			cause.minCount++
		}
	}
	return causes
}

func (r *feedReplay) applyEvent(event Event) error {
	cell := cmp.Or(r.cells[event.Cell], &cellReplay{})
	r.cells[event.Cell], cell.minTime = cell, max(cell.minTime, r.endTime)
	if cell.lastSequence++; r.allowsGaps {
		cell.lastSequence = max(cell.lastSequence, event.Sequence)
	}
	if event.Sequence != cell.lastSequence {
		return fmt.Errorf("does not have sequence %d", cell.lastSequence)
	}
	state, version := r.keys[event.Key], storedVersion{id: cmp.Or(event.VersionID, nullVersionID), etag: event.ETag}
	if changedKey := cell.changedKey; changedKey != "" {
		cell.changedKey = ""
		current := r.keys[changedKey].getCurrentObject()
		describesCurrent := event.Kind == KindPut && version == current || event.Kind == KindDelete && current.etag == ""
		if event.Key != changedKey || !describesCurrent {
			return fmt.Errorf("does not report that key %q now has the object %+v", changedKey, current)
		}
		return nil
	}
	var next []versionedState
	switch {
	case event.Kind == KindTag:
		next = keepIf(version == state.getCurrentObject(), state)
	case event.Kind == KindDeleteVersion, event.Kind == KindDelete && event.VersionID == "":
		remaining := state.removeVersion(version.id)
		next = keepIf(len(remaining.versions) < len(state.versions), remaining)
		if event.Kind == KindDeleteVersion && remaining.getCurrentObject() != state.getCurrentObject() {
			cell.changedKey = event.Key
		}
	default:
		next = state.addVersion(version)
	}
	if len(next) == 0 {
		return fmt.Errorf("cannot follow the versions %+v", state.versions)
	}
	r.keys[event.Key] = next[0]
	return r.matchCause(event, cell)
}

// getCurrentObject returns the zero value if a get would find no key.
func (s versionedState) getCurrentObject() storedVersion {
	if s.getCurrentETag() == "" {
		return storedVersion{}
	}
	return s.versions[0]
}

func (r *feedReplay) matchCause(event Event, cell *cellReplay) error {
	cause := cmp.Or(
		r.causes[identifyCause(event.Kind, event.Key, event.ETag, event.VersionID)],
		r.causes[identifyCause(event.Kind, event.Key, event.ETag, "")],
		&eventCause{},
	)
	cause.eventCount++
	switch {
	case (event.Kind == KindDelete || event.Kind == KindDeleteVersion) && r.selectKey(event.Key).rule != nil:
		// It may be an expiry, which checkLinearizability judges from the reads.
		return nil
	case cause.eventCount > cause.maxCount:
		return fmt.Errorf("has only %d requests that can have caused it", cause.maxCount)
	case cause.latestTime < cell.minTime:
		return fmt.Errorf("follows a change or a read that began at %.6f, after %v", cell.minTime.Seconds(), cause.first)
	}
	cell.minTime = max(cell.minTime, cause.earliestTime)
	return nil
}

func (r *feedReplay) compareWithListing(versions []Version) error {
	listed := groupVersions(versions)
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(r.keys))) {
		if !r.keys[key].matchesRead(&Operation{Kind: KindListVersions, Versions: listed[key]}) {
			return fmt.Errorf("replay gives key %q the versions %+v, expected %+v", key, r.keys[key].versions, listed[key])
		}
	}
	return nil
}
