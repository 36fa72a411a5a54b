package consensus

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// StoppedLog is the log in a stopped node's directory, together with its state machine.
type StoppedLog struct {
	Identity *consensuspb.Identity
	// HasEntries is false if the log is empty or does not continue the state, which may then lack acknowledged entries.
	HasEntries bool
	// LastTerm is the term of the last entry.
	LastTerm uint64

	storage *storage
}

// OpenStoppedLog applies the log in directory to stateMachine, up to its stored commit index.
func OpenStoppedLog(fs vfs.FS, directory string, stateMachine StateMachine) (*StoppedLog, error) {
	identity, err := ReadIdentity(fs, directory)
	if err != nil {
		return nil, err
	}
	config := Config{FS: fs, Directory: directory, Address: identity.Address, StateMachine: stateMachine}
	s, err := openStorage(config.withDefaults())
	if err != nil {
		return nil, err
	}
	state, applied := s.log.GetState(), s.applier.getState()
	l := &StoppedLog{
		Identity: identity, LastTerm: state.LastTerm, storage: s,
		// A restored checkpoint can have overtaken the log, whose entries then belong to another history.
		HasEntries: state.FirstIndex <= state.LastIndex && s.log.HasEntry(applied.index, applied.term),
	}
	if err := l.applyThrough(state.Commit); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// CountTail returns the number of entries that have not been applied. Those above the stored commit index may have been
// acknowledged, or may have been replaced by the leader of a later term.
func (l *StoppedLog) CountTail() uint64 {
	if !l.HasEntries {
		return 0
	}
	return l.storage.log.GetState().LastIndex - l.storage.applier.getState().index
}

// ApplyTail applies the rest of the log, up to the first entry that isAccepted rejects.
func (l *StoppedLog) ApplyTail(isAccepted func(Entry) bool) error {
	lastIndex := l.storage.applier.getState().index
	err := l.storage.scanLog(lastIndex+1, lastIndex+l.CountTail(), func(logEntries []*raftpb.Entry) error {
		entries, err := l.storage.applier.takeEntries(logEntries)
		for _, entry := range entries {
			if entry.Index == lastIndex+1 && isAccepted(entry) {
				lastIndex++
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return l.applyThrough(lastIndex)
}

func (l *StoppedLog) applyThrough(lastIndex uint64) error {
	if !l.HasEntries {
		return nil
	}
	return l.storage.scanLog(l.storage.applier.getState().index+1, lastIndex, l.storage.applier.applyEntries)
}

// Close leaves the state machine open.
func (l *StoppedLog) Close() error {
	return l.storage.log.Close()
}

// CreateDirectory creates the directory of a member with identity, whose state machine has applied last.
func CreateDirectory(fs vfs.FS, directory string, identity *consensuspb.Identity, last Entry) error {
	log, err := raftlog.Open(fs, fs.PathJoin(directory, logDirectoryName),
		defaultLogRetentionBytes/segmentsPerRetention)
	if err != nil {
		return err
	}
	err = log.Reset(raftlog.HardState{Term: last.Term, Commit: last.Index}, last.Index, last.Term)
	if err := errors.Join(err, log.Close()); err != nil {
		return err
	}
	return writeIdentity(fs, directory, identity)
}
