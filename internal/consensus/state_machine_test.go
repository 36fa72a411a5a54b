package consensus_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const statePath = "/state"

// history is the one sequence of commands that all state machines of a cluster must apply.
type history struct {
	mutex    sync.Mutex
	commands []string
	leaders  map[uint64]string
}

func (h *history) checkCommand(index int, command string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index == len(h.commands) {
		h.commands = append(h.commands, command)
	}
	if expected := h.commands[index]; command != expected {
		return fmt.Errorf("command %d is %q, but another member applied %q", index, command, expected)
	}
	return nil
}

func (h *history) checkLeader(term uint64, address string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if other, ok := h.leaders[term]; ok {
		return fmt.Errorf("%s and %s both lead term %d", other, address, term)
	}
	h.leaders[term] = address
	return nil
}

func (h *history) getCommands() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clip(h.commands)
}

type listState struct {
	Applied  consensus.AppliedState
	LogTime  int64
	Commands []string
	// VersionIndexes holds the first index of each cluster version above 0.
	VersionIndexes []uint64
}

// listMachine appends each command, without its padding of spaces, to a list and returns its index. Like the real
// state machine, it loses what was not flushed.
type listMachine struct {
	fs      vfs.FS
	history *history
	// applyDelay is the time.Duration that each Apply takes.
	applyDelay atomic.Int64
	// commandDuration is the time that Apply takes for each command.
	commandDuration time.Duration
	// stateBytes is the size that the machine reports.
	stateBytes             atomic.Int64
	invalidCheckpointCount atomic.Int64
	// mark is nil unless a test sets it.
	mark atomic.Pointer[consensuspb.AppliedMark]

	mutex        sync.Mutex
	state        listState
	flushedIndex uint64
}

func readListState(fs vfs.FS, path string) (state listState, err error) {
	content, err := disk.ReadStateFile(fs, path, 1)
	if err != nil {
		return state, err
	}
	return state, json.Unmarshal(content, &state)
}

func writeListState(fs vfs.FS, path string, state listState) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return disk.WriteStateFile(fs, path, 1, content)
}

func openListMachine(fs vfs.FS, history *history) (*listMachine, error) {
	state, err := readListState(fs, statePath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return &listMachine{fs: fs, history: history, state: state, flushedIndex: state.Applied.Index}, nil
}

func (m *listMachine) getState() listState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *listMachine) StartApply(entries []consensus.Entry, applied consensus.AppliedState) func() ([]any, error) {
	return func() ([]any, error) { return m.applyEntries(entries, applied) }
}

func (m *listMachine) applyEntries(
	entries []consensus.Entry, applied consensus.AppliedState,
) (results []any, err error) {
	time.Sleep(time.Duration(m.applyDelay.Load()))
	for _, entry := range entries {
		time.Sleep(time.Duration(len(entry.Commands)) * m.commandDuration)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != m.state.Applied.Index+1 || entry.LogTime < m.state.LogTime {
			return nil, fmt.Errorf("entry %d at log time %d follows %d at %d",
				entry.Index, entry.LogTime, m.state.Applied.Index, m.state.LogTime)
		}
		m.state.Applied.Index, m.state.LogTime = entry.Index, entry.LogTime
		if version := int(entry.ClusterVersion); version < len(m.state.VersionIndexes) {
			return nil, fmt.Errorf("the cluster version falls to %d at entry %d", version, entry.Index)
		}
		for int(entry.ClusterVersion) > len(m.state.VersionIndexes) {
			m.state.VersionIndexes = append(m.state.VersionIndexes, entry.Index)
		}
		for _, padded := range entry.Commands {
			command, _, _ := strings.Cut(string(padded), " ")
			command, index := strings.Clone(command), len(m.state.Commands)
			if err := m.history.checkCommand(index, command); err != nil {
				return nil, err
			}
			results, m.state.Commands = append(results, index), append(m.state.Commands, command)
		}
	}
	m.state.Applied = applied
	return results, nil
}

// listCommands gives each command the scope of its first character.
type listCommands [][]byte

func (c listCommands) VisitWriteScopes(visit func(consensus.Scope)) {
	for _, command := range c {
		visit(consensus.Scope(command[0]))
	}
}

func (m *listMachine) DecodeCommands(entry consensus.Entry) consensus.DecodedCommands {
	return listCommands(entry.Commands)
}

func (m *listMachine) GetAppliedState() consensus.AppliedState {
	return m.getState().Applied
}

func (m *listMachine) GetStateBytes() int64 {
	return m.stateBytes.Load()
}

func (m *listMachine) GetFlushedIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.flushedIndex
}

func (m *listMachine) Flush() error {
	state := m.getState()
	if err := writeListState(m.fs, statePath, state); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.flushedIndex = state.Applied.Index
	return nil
}

// checkpointFileNames each hold the whole flushed state, so that a transfer has several files.
var checkpointFileNames = []string{"first", "second", "third"}

func (m *listMachine) CreateCheckpoint(directory string) (consensus.AppliedState, error) {
	state, err := readListState(m.fs, statePath)
	err = errors.Join(err, m.fs.MkdirAll(directory, 0o700))
	for _, name := range checkpointFileNames {
		err = errors.Join(err, writeListState(m.fs, m.fs.PathJoin(directory, name), state))
	}
	return state.Applied, err
}

func (m *listMachine) RestoreCheckpoint(directory string) (err error) {
	var state listState
	for _, name := range checkpointFileNames {
		if state, err = readListState(m.fs, m.fs.PathJoin(directory, name)); err != nil {
			m.invalidCheckpointCount.Add(1)
			return fmt.Errorf("%w: %w", consensus.ErrInvalidCheckpoint, err)
		}
	}
	if err := writeListState(m.fs, statePath, state); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.flushedIndex = state, state.Applied.Index
	return nil
}

func (m *listMachine) GetAppliedMark() *consensuspb.AppliedMark {
	return m.mark.Load()
}

func (m *listMachine) ContradictsMark(mark *consensuspb.AppliedMark) bool {
	return mark.ConflictsWith(m.mark.Load())
}
