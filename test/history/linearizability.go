package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	keyCheckTimeout = time.Minute
	// reportedNeighborCount is the number of operations that a report shows on each side of a violation.
	reportedNeighborCount = 12
)

func checkLinearizability(operations []Operation) []error {
	keys := listKeys(operations)
	histories := partitionByKey(operations, keys)
	all := collectConfigurations(operations)
	return checkInParallel(keys, func(key string) error { return checkKey(key, all.selectKey(key), histories[key]) })
}

// partitionByKey drops the operations that neither observed nor may have changed a key. A listing becomes one read
// of every key under its prefix, including those that it omits.
func partitionByKey(operations []Operation, sortedKeys []string) map[string][]*Operation {
	histories := make(map[string][]*Operation)
	aborted := make(map[Entry]bool)
	for _, operation := range operations {
		if operation.Kind == KindAbort && operation.Outcome == OutcomeOK {
			aborted[Entry{Key: operation.Key, ETag: operation.ETag}] = true
		}
	}
	for index, operation := range operations {
		mayApply := operation.Kind.changesKey() && operation.Outcome == OutcomeUnknown &&
			!aborted[Entry{Key: operation.Key, ETag: operation.ETag}]
		switch {
		case !operation.Outcome.IsAnswer() && !mayApply:
		case operation.Kind.isListing():
			for _, read := range splitListing(operation, sortedKeys) {
				histories[read.Key] = append(histories[read.Key], read)
			}
		case operation.Kind.changesKey() || operation.Kind.isGet():
			histories[operation.Key] = append(histories[operation.Key], &operations[index])
		}
	}
	return histories
}

func splitListing(listing Operation, sortedKeys []string) (reads []*Operation) {
	etags := make(map[string]string, len(listing.Entries))
	for _, entry := range listing.Entries {
		etags[entry.Key] = entry.ETag
	}
	versions := groupVersions(listing.Versions)
	start, _ := slices.BinarySearch(sortedKeys, listing.Key)
	for _, key := range sortedKeys[start:] {
		if !strings.HasPrefix(key, listing.Key) {
			break
		}
		read := listing
		read.Key, read.ETag, read.Entries, read.Versions = key, etags[key], nil, versions[key]
		reads = append(reads, &read)
	}
	return reads
}

func groupVersions(versions []Version) map[string][]Version {
	versionsByKey := make(map[string][]Version)
	for _, version := range versions {
		versionsByKey[version.Key] = append(versionsByKey[version.Key], version)
	}
	return versionsByKey
}

func checkKey(key string, configuration keyConfiguration, operations []*Operation) error {
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.CallTime, b.CallTime) })
	intervals := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		intervals[index] = porcupine.Operation{
			Input: operation, Call: int64(operation.CallTime), Return: int64(operation.getLatestEffectTime()),
		}
	}
	model := selectModel(configuration, operations)
	if reduced := omitUnobservedPuts(intervals); len(reduced) < len(intervals) &&
		porcupine.CheckOperationsTimeout(model, reduced, keyCheckTimeout) == porcupine.Ok {
		return nil
	}
	switch porcupine.CheckOperationsTimeout(model, intervals, keyCheckTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("%w: key %q has %d operations", ErrUndecided, key, len(operations))
	default:
		return fmt.Errorf("%w: key %q, near the end of the longest linearization:%s",
			ErrNotLinearizable, key, describeViolation(model, intervals))
	}
}

// omitUnobservedPuts assumes that a put with an unknown outcome had no effect if no answer names its ETag. That is one
// of its legal outcomes, so a linearization of the rest proves the history, and each such put multiplies the search.
func omitUnobservedPuts(intervals []porcupine.Operation) []porcupine.Operation {
	isObserved := map[string]bool{}
	for _, interval := range intervals {
		if operation := interval.Input.(*Operation); operation.Outcome.IsAnswer() {
			isObserved[operation.ETag] = true
			for _, version := range operation.Versions {
				isObserved[version.ETag] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(intervals), func(interval porcupine.Operation) bool {
		operation := interval.Input.(*Operation)
		return operation.Kind == KindPut && operation.Outcome == OutcomeUnknown && !isObserved[operation.ETag]
	})
}

// selectModel prefers the model of a single version, which is much faster with many concurrent operations.
func selectModel(configuration keyConfiguration, operations []*Operation) porcupine.Model {
	needsVersions := func(operation *Operation) bool {
		return operation.VersionID != "" || operation.Kind == KindListVersions || operation.Kind == KindTag
	}
	if configuration.rule != nil || len(configuration.statusChanges) > 0 ||
		slices.ContainsFunc(operations, needsVersions) {
		return newVersionedModel(configuration, operations)
	}
	return newKeyModel(operations)
}

func describeViolation(model porcupine.Model, intervals []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(model, intervals, keyCheckTimeout)
	legalCount := 0
	for _, linearization := range info.PartialLinearizations()[0] {
		legalCount = max(legalCount, len(linearization))
	}
	var text strings.Builder
	for _, interval := range intervals[max(0, legalCount-reportedNeighborCount):min(len(intervals),
		legalCount+reportedNeighborCount)] {
		fmt.Fprintf(&text, "\n  %v", interval.Input)
	}
	return text.String()
}
