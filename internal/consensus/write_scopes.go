package consensus

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"
)

// unappliedWrites tells which scopes the entries that are committed but not yet applied can change.
type unappliedWrites struct {
	// lastIndex is the last committed entry that the replica has received.
	lastIndex uint64
	// indexes holds the last such entry of each scope.
	indexes map[Scope]uint64
}

// addEntries takes the committed entries that follow lastIndex.
func (w *unappliedWrites) addEntries(logEntries []*raftpb.Entry, stateMachine StateMachine) error {
	for _, logEntry := range logEntries {
		entry := Entry{Index: logEntry.GetIndex()}
		if logEntry.GetType() == raftpb.EntryNormal {
			if err := decodeCommands(&entry, logEntry.Data); err != nil {
				return err
			}
		}
		for _, command := range entry.Commands {
			if scope, isWrite := stateMachine.GetWriteScope(command); isWrite {
				w.indexes[scope] = entry.Index
			}
		}
		w.lastIndex = entry.Index
	}
	return nil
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
