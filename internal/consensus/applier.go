package consensus

import (
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// appliedGroup is a decoded AppliedState.
type appliedGroup struct {
	index, term uint64
	logTime     int64
	version     protocol.ClusterVersion
	// entryChecksum is GroupState.EntryChecksum.
	entryChecksum uint64
	// configuration is nil until the first change.
	configuration *consensuspb.Configuration
}

func (g appliedGroup) getPosition() *consensuspb.LogPosition {
	return &consensuspb.LogPosition{Term: g.term, Index: g.index}
}

// leaderClock holds the last log time before a term. The term's confirmed duration is added to it (R5, R27).
type leaderClock struct {
	term         uint64
	startLogTime int64
}

// applier drives the state machine. Each stage of Apply has one goroutine at a time, but any may load state and clock.
type applier struct {
	stateMachine StateMachine
	onLeadership func(term uint64, isLeader bool)
	// getInitialVersion returns the version at which the cluster was formed.
	getInitialVersion func() protocol.ClusterVersion
	prepareVersion    func(protocol.ClusterVersion) error
	getConfiguration  func() *consensuspb.Configuration
	state             atomic.Pointer[appliedGroup]
	// clock is set between the two OnLeadership calls of a term.
	clock    atomic.Pointer[leaderClock]
	upcoming upcomingEntries
	digests  appliedDigests

	// startedState includes the entries of an Apply that has not finished.
	startedState appliedGroup
	// decodeError fails all later entries too.
	decodeError error
}

func (s *storage) newApplier() (*applier, error) {
	result := &applier{
		stateMachine: s.config.StateMachine, onLeadership: s.config.OnLeadership,
		prepareVersion:    s.prepareClusterVersion,
		getConfiguration:  s.getAppliedConfiguration,
		getInitialVersion: func() protocol.ClusterVersion { return s.cluster.Load().InitialClusterVersion },
	}
	return result, result.loadState()
}

func (a *applier) getState() appliedGroup {
	return *a.state.Load()
}

func (a *applier) loadState() error {
	state, err := decodeAppliedState(a.stateMachine.GetAppliedState())
	if err == nil {
		err = a.prepareVersion(state.version)
	}
	if err == nil {
		a.startedState = *state
		a.upcoming.reset(state.index)
		a.digests.removeAllDigests()
		if state.entryChecksum != 0 {
			a.digests.addDigest(&consensuspb.EntryDigest{Term: state.term, Index: state.index, Checksum: state.entryChecksum})
		}
		a.state.Store(state)
	}
	return err
}

func decodeAppliedState(stored AppliedState) (*appliedGroup, error) {
	group, err := consensuspb.DecodeGroupState(stored.Group, stored.Index)
	if err != nil {
		return nil, err
	}
	return &appliedGroup{
		index: stored.Index, term: stored.Term, logTime: group.LogTime, version: group.ClusterVersion,
		configuration: group.Configuration, entryChecksum: group.EntryChecksum,
	}, nil
}

func (g appliedGroup) encode() (AppliedState, error) {
	state := &consensuspb.GroupState{
		Configuration: g.configuration, LogTime: g.logTime, ClusterVersion: g.version, EntryChecksum: g.entryChecksum,
	}
	group, err := state.Encode()
	return AppliedState{Index: g.index, Term: g.term, ClusterVersion: g.version, Group: group}, err
}

func hasCommands(logEntry *raftpb.Entry) bool {
	return logEntry.GetType() == raftpb.EntryNormal && len(logEntry.Data) > 0
}

// decodeEntry returns only the index and the term of an entry without commands.
func (a *applier) decodeEntry(logEntry *raftpb.Entry) (Entry, error) {
	entry := Entry{Index: logEntry.GetIndex(), Term: logEntry.GetTerm()}
	if !hasCommands(logEntry) {
		return entry, nil
	}
	err := decodeCommands(&entry, logEntry.Data)
	if err == nil {
		entry.Decoded = a.stateMachine.DecodeCommands(entry)
	}
	return entry, err
}

// prefetchEntries decodes entries that have reached the log, so that the state machine's preparations overlap their
// replication.
func (a *applier) prefetchEntries(logEntries []*raftpb.Entry) {
	for _, logEntry := range logEntries {
		if !a.upcoming.hasRoom() {
			return
		}
		// takeEntries reports a malformed entry.
		if entry, err := a.decodeEntry(logEntry); err == nil {
			a.upcoming.add(entry)
		}
	}
}

// takeEntries returns the decoded form of committed entries.
func (a *applier) takeEntries(logEntries []*raftpb.Entry) (entries []Entry, err error) {
	entries = make([]Entry, len(logEntries))
	for i, logEntry := range logEntries {
		var isDecoded bool
		if entries[i], isDecoded = a.upcoming.take(logEntry.GetIndex(), logEntry.GetTerm()); isDecoded {
			continue
		}
		if entries[i], err = a.decodeEntry(logEntry); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// startEntries is StateMachine.StartApply for the committed entries that follow those of its last call. entries is the
// result of takeEntries for logEntries.
func (a *applier) startEntries(logEntries []*raftpb.Entry, entries []Entry) (finish func() ([]any, error)) {
	var applied AppliedState
	previousVersion := a.startedState.version
	if a.decodeError == nil {
		a.startedState.version = max(previousVersion, a.getInitialVersion())
		applied, a.decodeError = a.startedState.advance(logEntries, entries, &a.digests)
	}
	if a.decodeError == nil && applied.ClusterVersion > previousVersion {
		a.decodeError = a.prepareVersion(applied.ClusterVersion)
	}
	if err := a.decodeError; err != nil {
		return func() ([]any, error) { return nil, err }
	}
	state, finishApply := a.startedState, a.stateMachine.StartApply(entries, applied)
	return func() ([]any, error) {
		results, err := finishApply()
		if err == nil {
			err = a.flushIfSoleVoterChanges(state.configuration)
		}
		if err != nil {
			return nil, fmt.Errorf("apply entries up to index %d: %w", state.index, err)
		}
		a.state.Store(&state)
		return results, nil
	}
}

// flushIfSoleVoterChanges keeps the durable state right about whether the cluster has one voter. After damage to the
// log, that alone decides whether there is a member to rebuild from (R19).
func (a *applier) flushIfSoleVoterChanges(next *consensuspb.Configuration) error {
	if next == a.getState().configuration {
		return nil
	}
	previous := a.getConfiguration().Voters
	if min(len(previous), len(next.Voters)) > 1 || slices.Equal(previous, next.Voters) {
		return nil
	}
	return a.stateMachine.Flush()
}

// applyEntries runs both stages of an Apply whose results nobody waits for.
func (a *applier) applyEntries(logEntries []*raftpb.Entry) error {
	entries, err := a.takeEntries(logEntries)
	if err == nil {
		_, err = a.startEntries(logEntries, entries)()
	}
	return err
}

// advance moves g past logEntries, adds them to digests, and completes those of entries that have no commands.
func (g *appliedGroup) advance(
	logEntries []*raftpb.Entry, entries []Entry, digests *appliedDigests,
) (AppliedState, error) {
	for i, logEntry := range logEntries {
		if logEntry.GetIndex() != g.index+1 {
			panic(fmt.Sprintf("consensus: entry %d follows applied index %d", logEntry.GetIndex(), g.index))
		}
		if !hasCommands(logEntry) {
			entries[i].LogTime, entries[i].ClusterVersion = g.logTime, g.version
		}
		var err error
		if logEntry.GetType() == raftpb.EntryConfChange {
			_, g.configuration, err = decodeConfigurationEntry(logEntry)
			entries[i].ClusterVersion = g.configuration.GetClusterVersion()
			g.version = max(g.version, entries[i].ClusterVersion)
		}
		if err != nil {
			return AppliedState{}, err
		}
		if version := entries[i].ClusterVersion; version != g.version {
			return AppliedState{}, fmt.Errorf("entry %d has cluster version %d, expected %d",
				g.index+1, version, g.version)
		}
		g.index, g.term, g.logTime = entries[i].Index, entries[i].Term, entries[i].LogTime
		digest := newEntryDigest(logEntry)
		if digests.addDigest(digest); g.version >= protocol.ClusterVersion2 {
			g.entryChecksum = digest.Checksum
		}
	}
	return g.encode()
}

// announceLeadership reports a change of leadership. leaderTerm is the term that the node leads, or 0.
func (a *applier) announceLeadership(leaderTerm uint64) {
	if clock := a.clock.Load(); clock != nil && clock.term != leaderTerm {
		a.clock.Store(nil)
		a.onLeadership(clock.term, false)
	}
	if state := a.getState(); leaderTerm != 0 && state.term == leaderTerm && a.clock.Load() == nil {
		a.clock.Store(&leaderClock{term: leaderTerm, startLogTime: state.logTime})
		a.onLeadership(leaderTerm, true)
	}
}
