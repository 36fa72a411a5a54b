package readindex

import "maps"

// Scope identifies the part of the state that a read depends on or that a command can change. Different parts may
// share a value, so it can be a hash.
type Scope uint64

// WholeState is the scope that overlaps all others.
const WholeState Scope = 0

// unappliedWrites tells which scopes the entries that are committed but not yet applied can change.
type unappliedWrites struct {
	// lastIndex is the last committed entry that the member has received.
	lastIndex uint64
	// indexes holds the last such entry of each scope.
	indexes map[Scope]uint64
}

func (w *unappliedWrites) removeApplied(appliedIndex uint64) {
	maps.DeleteFunc(w.indexes, func(_ Scope, index uint64) bool { return index <= appliedIndex })
	if len(w.indexes) == 0 {
		// A map never shrinks, and the time to iterate over it follows its largest size.
		w.indexes = map[Scope]uint64{}
	}
}

// canChange reports whether applying the entries up to readIndex may change the result of a read in scope.
func (w *unappliedWrites) canChange(scope Scope, readIndex uint64) bool {
	return scope == WholeState || w.lastIndex < readIndex || w.indexes[WholeState] != 0 || w.indexes[scope] != 0
}
