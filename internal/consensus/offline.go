package consensus

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
)

// ReplayWholeLog applies to stateMachine every entry of the log in a stopped node's directory, and returns the node's
// identity. It includes the entries above the stored commit index, because those may have been acknowledged.
func ReplayWholeLog(fs vfs.FS, directory string, stateMachine StateMachine) (*consensuspb.Identity, error) {
	identity, err := ReadIdentity(fs, directory)
	if err != nil {
		return nil, err
	}
	config := Config{FS: fs, Directory: directory, Address: identity.Address, StateMachine: stateMachine}
	s, err := openStorage(config.withDefaults())
	if err != nil {
		return nil, err
	}
	err = s.scanLog(s.applier.getState().index+1, s.log.GetState().LastIndex, func(entries []*raftpb.Entry) error {
		// A restored checkpoint can have overtaken the log, whose entries then belong to another history.
		if applied := s.applier.getState(); !s.log.HasEntry(applied.index, applied.term) {
			return nil
		}
		return s.applier.applyEntries(entries)
	})
	return identity, errors.Join(err, s.log.Close())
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
