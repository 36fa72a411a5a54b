package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	nullVersionID = "null"
	// unobservedVersionID stands for any ID that no response contains.
	unobservedVersionID = "unobserved"
)

// storedVersion is an object, or a delete marker if etag is empty.
type storedVersion struct {
	id, etag string
	isTagged bool
	// Both times are lower bounds, and 0 for a key that no rule covers.
	creationTime, noncurrentTime time.Duration
}

// versionedState is one possible state of a key. States share their slices, which are immutable.
type versionedState struct {
	// versions starts with the latest.
	versions []storedVersion
	// usedIDs is sorted, and includes deleted versions.
	usedIDs []string
	// minTime is the earliest time at which the expiries that led to this state were due.
	minTime time.Duration
	// These count the answered operations, and the listings of versions among them, that are not yet linearized.
	remainingAnswerCount, remainingListingCount int
}

// versionedKey is the sequential specification of a key with versions or expiry, as S3 documents them.
type versionedKey struct {
	keyConfiguration
	// unclaimedIDs has, by ETag, the observed IDs that no write returned. An expiry or a write with an unknown outcome
	// must have created them.
	unclaimedIDs map[string][]string
	// olderIDs has, by ID, the IDs that a listing shows as the next older ones, without null versions.
	olderIDs map[string][]string
}

func newVersionedModel(configuration keyConfiguration, operations []*Operation) porcupine.Model {
	key := versionedKey{
		keyConfiguration: configuration, unclaimedIDs: findUnclaimedIDs(operations), olderIDs: findOlderIDs(operations),
	}
	var initial versionedState
	for _, operation := range operations {
		initial.addRemaining(operation, 1)
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{initial} },
		Step: func(current, input, _ any) (results []any) {
			state, operation := current.(versionedState), input.(*Operation)
			state.addRemaining(operation, -1)
			for _, expired := range key.expandExpiries(state, operation.getLatestEffectTime()) {
				for _, next := range key.applyOperation(expired, operation) {
					results = append(results, next)
				}
			}
			return results
		},
		Equal: func(a, b any) bool { return a.(versionedState).isEqual(b.(versionedState)) },
	}
	return model.ToModel()
}

func findUnclaimedIDs(operations []*Operation) map[string][]string {
	isSkipped := map[string]bool{"": true, nullVersionID: true}
	var observed []Version
	for _, operation := range operations {
		observed = append(observed, operation.Versions...)
		if operation.Kind == KindGet {
			observed = append(observed, Version{ID: operation.VersionID, ETag: operation.ETag})
		} else if operation.Kind.IsWrite() && operation.Outcome == OutcomeOK {
			isSkipped[operation.VersionID] = true
		}
	}
	ids := make(map[string][]string)
	for _, version := range observed {
		if !isSkipped[version.ID] {
			isSkipped[version.ID], ids[version.ETag] = true, append(ids[version.ETag], version.ID)
		}
	}
	return ids
}

func findOlderIDs(operations []*Operation) map[string][]string {
	olderIDs := make(map[string][]string)
	for _, operation := range operations {
		var newerID string
		for _, version := range operation.Versions {
			if version.ID == nullVersionID {
				continue
			}
			if newerID != "" && !slices.Contains(olderIDs[newerID], version.ID) {
				olderIDs[newerID] = append(olderIDs[newerID], version.ID)
			}
			newerID = version.ID
		}
	}
	return olderIDs
}

// hasCreatedOlderIDs reports whether state has used every ID that a listing shows below id. Versions keep their order,
// so that listing could not follow an earlier creation of id. This prunes the orders of writes with unknown outcomes.
func (k versionedKey) hasCreatedOlderIDs(state versionedState, id string) bool {
	return !slices.ContainsFunc(k.olderIDs[id], func(olderID string) bool {
		_, isUsed := slices.BinarySearch(state.usedIDs, olderID)
		return !isUsed
	})
}

// applyOperation returns the states that can follow operation, and none if its response is impossible in state.
func (k versionedKey) applyOperation(state versionedState, operation *Operation) []versionedState {
	isUnknown := operation.Outcome == OutcomeUnknown
	switch {
	case isUnknown && state.remainingAnswerCount == 0:
		// An unknown operation without an effect is linearized only here, which prunes the search.
		return []versionedState{state}
	case operation.Kind.IsWrite():
		expected := evaluateCondition(operation.Condition, state.getCurrentETag())
		if expected == OutcomeOK && (isUnknown || operation.Outcome == OutcomeOK) {
			return k.applyWrite(state, operation, operation.getLatestEffectTime())
		}
		return keepIf(operation.Outcome == expected, state)
	case operation.Kind == KindDeleteVersion:
		next := state.removeVersion(operation.VersionID)
		return keepIf(operation.Outcome == OutcomeOK || isUnknown && !next.isEqual(state), next)
	case operation.Kind == KindTag && state.getCurrentETag() == "":
		return keepIf(operation.Outcome == OutcomeNotFound || operation.Outcome == OutcomeDeleteMarker, state)
	case operation.Kind == KindTag:
		state.versions = slices.Clone(state.versions)
		state.versions[0].isTagged = operation.IsTagged
		return keepIf(isUnknown || operation.Outcome == OutcomeOK, state)
	default:
		return keepIf(state.matchesRead(operation), state)
	}
}

func keepIf(isLegal bool, state versionedState) []versionedState {
	if !isLegal {
		return nil
	}
	return []versionedState{state}
}

// applyWrite takes a put, completion or delete whose condition holds, under each status that the bucket may have had.
func (k versionedKey) applyWrite(state versionedState, write *Operation, endTime time.Duration) []versionedState {
	var results []versionedState
	version := storedVersion{etag: write.ETag, isTagged: write.IsTagged}
	if k.rule != nil {
		version.creationTime = write.CallTime
	}
	isUnknown, isDelete, reportedID := write.Outcome == OutcomeUnknown, write.Kind == KindDelete, write.VersionID
	if !isDelete {
		reportedID = cmp.Or(reportedID, nullVersionID)
	}
	for _, status := range k.listStatuses(write.CallTime, endTime) {
		var ids []string
		switch {
		case status == versioningEnabled && isUnknown:
			ids = k.unclaimedIDs[write.ETag]
			// Only an expiry can remove a version whose ID no client knows before the next listing shows it.
			if k.rule != nil || state.remainingListingCount == 0 {
				ids = append(slices.Clip(ids), unobservedVersionID)
			}
		case status == versioningEnabled:
			if reportedID != "" && reportedID != nullVersionID {
				ids = []string{reportedID}
			}
		case status == versioningUnset && isDelete:
			results = append(results, keepIf(isUnknown || reportedID == "", state.removeVersion(nullVersionID))...)
		case isUnknown || reportedID == nullVersionID:
			ids = []string{nullVersionID}
		}
		for _, version.id = range ids {
			if k.hasCreatedOlderIDs(state, version.id) {
				results = append(results, state.addVersion(version)...)
			}
		}
	}
	return results
}

// addVersion makes version the latest. It returns no state if the ID has been used.
func (s versionedState) addVersion(version storedVersion) []versionedState {
	switch index, isUsed := slices.BinarySearch(s.usedIDs, version.id); {
	case isUsed:
		return nil
	case version.id == nullVersionID:
		s = s.removeVersion(nullVersionID)
	case version.id != unobservedVersionID:
		s.usedIDs = slices.Insert(slices.Clone(s.usedIDs), index, version.id)
	}
	s.versions = append([]storedVersion{version}, s.versions...)
	if len(s.versions) > 1 && s.versions[1].noncurrentTime == 0 {
		s.versions[1].noncurrentTime = max(version.creationTime, s.versions[1].creationTime)
	}
	return []versionedState{s}
}

func (s versionedState) removeVersion(id string) versionedState {
	s.versions = slices.DeleteFunc(slices.Clone(s.versions), func(version storedVersion) bool { return version.id == id })
	return s
}

func (s versionedState) matchesRead(read *Operation) bool {
	switch read.Kind {
	case KindListVersions:
		return slices.EqualFunc(s.versions, read.Versions, func(stored storedVersion, listed Version) bool {
			return stored.id == listed.ID && stored.etag == listed.ETag && listed.IsLatest == (stored == s.versions[0])
		})
	case KindGetVersion:
		index := slices.IndexFunc(s.versions, func(version storedVersion) bool { return version.id == read.VersionID })
		if index < 0 {
			return read.Outcome == OutcomeNotFound
		}
		return read.ETag == s.versions[index].etag && (read.ETag != "" || read.Outcome == OutcomeDeleteMarker)
	case KindGet:
		return read.ETag == s.getCurrentETag() &&
			(read.ETag == "" || cmp.Or(read.VersionID, nullVersionID) == s.versions[0].id)
	default:
		return read.ETag == s.getCurrentETag()
	}
}

// getCurrentETag returns "" if the key has no version, or the latest is a delete marker.
func (s versionedState) getCurrentETag() string {
	if len(s.versions) == 0 {
		return ""
	}
	return s.versions[0].etag
}

func (s *versionedState) addRemaining(operation *Operation, count int) {
	if operation.Outcome.IsAnswer() {
		s.remainingAnswerCount += count
	}
	if operation.Kind == KindListVersions {
		s.remainingListingCount += count
	}
}

// isEqual compares two states that follow the same set of operations.
func (s versionedState) isEqual(other versionedState) bool {
	return s.minTime == other.minTime && slices.Equal(s.versions, other.versions) && slices.Equal(s.usedIDs, other.usedIDs)
}
