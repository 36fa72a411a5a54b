package history

import "github.com/anishathalye/porcupine"

// applyOperation is the sequential specification of a key whose current version has etag, or "" if it is absent.
func applyOperation(etag string, operation *Operation) (isLegal bool, nextETag string) {
	if !operation.Kind.IsWrite() {
		return operation.ETag == etag, etag
	}
	expected := OutcomeOK
	switch condition := operation.Condition; {
	case condition.IfMatch != "" && etag == "":
		expected = OutcomeNotFound
	case condition.IfMatch != "" && condition.IfMatch != etag, condition.IfAbsent && etag != "":
		expected = OutcomePreconditionFailed
	default:
		etag = operation.ETag
	}
	return operation.Outcome == expected || operation.Outcome == OutcomeUnknown, etag
}

type keyState struct {
	etag string
	// readCount is the number of reads of a unique version that have been linearized.
	readCount int
}

// newKeyModel returns applyOperation as a model for one key's operations, which are sorted by call time.
//
// The model prunes the search without changing its result. A version with a single write never returns, so all of its
// reads precede the next change. They can also be taken in order of call time: a read that was called earlier but
// linearized later can move to the point of the other.
func newKeyModel(operations []*Operation) porcupine.Model {
	reads := groupReadsOfUniqueVersions(operations)
	return porcupine.Model{
		Init: func() any { return keyState{} },
		Step: func(current, input, _ any) (bool, any) {
			state, operation := current.(keyState), input.(*Operation)
			isLegal, nextETag := applyOperation(state.etag, operation)
			switch pendingReads := reads[state.etag][state.readCount:]; {
			case nextETag != state.etag:
				return isLegal && len(pendingReads) == 0, keyState{etag: nextETag}
			case !operation.Kind.IsWrite() && len(pendingReads) > 0:
				return operation == pendingReads[0], keyState{etag: state.etag, readCount: state.readCount + 1}
			default:
				return isLegal, state
			}
		},
	}
}

func groupReadsOfUniqueVersions(operations []*Operation) map[string][]*Operation {
	writeCounts, reads := make(map[string]int), make(map[string][]*Operation)
	for _, operation := range operations {
		if operation.Kind.IsWrite() {
			writeCounts[operation.ETag]++
		}
	}
	for _, operation := range operations {
		if !operation.Kind.IsWrite() && operation.ETag != "" && writeCounts[operation.ETag] == 1 {
			reads[operation.ETag] = append(reads[operation.ETag], operation)
		}
	}
	return reads
}
