// Package state holds the rules of the metadata: commands in, outcomes, effects and row changes out.
//
// The state at an applied index depends only on the log, never on its batching or on restarts. The package therefore
// knows no storage engine, reads no clock, and never lets map order affect a row or an outcome (R2). command_table.go
// lists the commands.
package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// Limits affect the rows that commands write, so all coordinators must use the same. Only tests change them.
type Limits struct {
	// OutcomesPerGeneration is the number of request outcomes that share a filter and are removed together.
	OutcomesPerGeneration uint32
	// RowsPerCommand is the number of rows that one Expire command sweeps, and at cluster version 0 any command.
	RowsPerCommand int
}

// rowsPerEntry is the number of rows that the commands of an entry sweep together before they leave the rest to Expire,
// of which the leader logs one at a time. Deleting many large objects therefore delays no other write.
const rowsPerEntry = 64

// DefaultLimits are the limits of every coordinator.
var DefaultLimits = Limits{OutcomesPerGeneration: 1 << 20, RowsPerCommand: 512}

// Entry is the part of a committed log entry that all of its commands share.
type Entry struct {
	Index, Term         uint64
	LogTime, UnixMillis int64
	ClusterVersion      protocol.ClusterVersion
}

// Machine executes commands. It keeps the small tables that every put needs in memory, all derived from the rows. One
// goroutine at a time calls BeginBatch, then ApplyEntry for each entry, then EndBatch.
type Machine struct {
	limits Limits
	batch  *rowBatch
	// state is written with every batch.
	state          *metadatapb.State
	buckets        bucketTable
	objects        objectTable
	versionIndexes versionIndexTable
	volumes        volumeTable
	transactions   transactionTable
	outcomes       outcomeTable
	deltaLog       deltaLog
	slots          slotTable
	endedTerms     EndedTerms
	removedDates   removedDateTable
	// cells is shared with readers, so only changeCells modifies it.
	cells *protocol.CellState
	// version0Terms is in memory only, and affects no row or outcome.
	version0Terms EndedTerms
	// movingSlots holds the slots of State.move.
	movingSlots slot.Set
	// effects and samples belong to the current batch.
	effects *Effects
	samples []*protocol.StateSample

	// The current entry and command.
	entryIndex uint64
	logTime    int64
	unixMillis int64
	rowBudget  int
	cause      changeCause
}

// Load returns a machine that is usable only if r has no error afterwards.
func Load(r schema.Reader, limits Limits) *Machine {
	state, replayed := schema.GetState(r), schema.ReplayDeltaLog(r)
	batch := &rowBatch{state: state}
	m := &Machine{
		limits:         limits,
		batch:          batch,
		state:          state,
		buckets:        loadBucketTable(r, batch),
		objects:        objectTable{cachedTable{table: schema.TableObject, batch: batch}},
		versionIndexes: versionIndexTable{cachedTable{table: schema.TableVersionIndex, batch: batch}},
		volumes:        loadVolumeTable(r, batch, replayed.Counters),
		transactions:   newTransactionTable(replayed.ListInDoubt()),
		cells:          schema.GetCellState(r),
		endedTerms:     LoadEndedTerms(r),
		slots:          newSlotTable(schema.GetSlotTable(r)),
		movingSlots:    state.Move.DecodeSlots(),
		removedDates:   loadRemovedDates(r, batch),
		outcomes:       outcomeTable{batch: batch, state: state, generationSize: limits.OutcomesPerGeneration},
	}
	m.outcomes.load(r)
	m.checkLoadedState(r)
	return m
}

// BeginBatch directs the reads and writes of about commandCount commands to batch.
func (m *Machine) BeginBatch(batch Batch, commandCount int) {
	putCount := commandCount / 2 // An estimate, since a put has two commands.
	m.batch.Batch, m.batch.isSumWritten, m.samples = batch, false, nil
	m.batch.sumChanges = make([]SumChange, 0, commandCount)
	m.objects.beginBatch(putCount)
	m.versionIndexes.beginBatch(0)
	m.effects = &Effects{Prepared: make([]*protocol.Prepare, 0, putCount), Decided: make([]Decision, 0, putCount)}
}

// ApplyEntry executes commands, which it may modify, and appends a *protocol.Outcome for each to results. An invalid
// command is an outcome. An entry that this program cannot apply is an error of the batch.
func (m *Machine) ApplyEntry(entry Entry, commands []Command, results []any) []any {
	if err := m.checkEntry(entry, commands); err != nil {
		m.batch.RecordError(fmt.Errorf("%w: entry %d: %w", ErrUnsupportedEntry, entry.Index, err))
		return results
	}
	previousLogTime := m.logTime
	m.entryIndex, m.logTime, m.unixMillis = entry.Index, entry.LogTime, entry.UnixMillis
	m.endPreviousTerm(entry)
	m.state.Watermark = max(m.state.Watermark, protocol.NewTransactionID(entry.Term, 0))
	m.outcomes.removeExpiredGenerations(m.logTime)
	m.raiseClusterVersion(entry.ClusterVersion)
	m.recordEarliestDate()
	m.removedDates.removeOld(m.unixMillis)
	m.rowBudget = min(rowsPerEntry, m.limits.RowsPerCommand)
	for index := range commands {
		if m.state.ClusterVersion == protocol.ClusterVersion0 {
			m.rowBudget = m.limits.RowsPerCommand
		}
		results = append(results, m.applyCommand(&commands[index]))
	}
	m.takeSample(entry.Index, previousLogTime)
	return results
}

func (m *Machine) checkEntry(entry Entry, commands []Command) error {
	if entry.Term > protocol.MaxTerm {
		return fmt.Errorf("term %d is above the limit of %d", entry.Term, protocol.MaxTerm)
	}
	if entry.ClusterVersion < m.state.ClusterVersion || entry.ClusterVersion > protocol.SupportedClusterVersion {
		return fmt.Errorf("cluster version is %d, expected %d to %d",
			entry.ClusterVersion, m.state.ClusterVersion, protocol.SupportedClusterVersion)
	}
	for index := range commands {
		if err := commands[index].err; err != nil {
			return fmt.Errorf("command %d: %w", index, err)
		}
	}
	return nil
}

// EndBatch writes what the batch has held back, with the position of its last entry and the opaque state of the group.
func (m *Machine) EndBatch(index, term uint64, group []byte) *Change {
	m.state.AppliedIndex, m.state.AppliedTerm, m.state.Group = index, term, bytes.Clone(group)
	checkCounters(m.batch, m.volumes.changed)
	m.buckets.writeObjectCounts()
	m.batch.isSumWritten = true
	m.batch.setRecord(schema.NewKey(schema.TableState), m.state)
	m.deltaLog.writeDelta(m)
	m.objects.writeRows()
	m.versionIndexes.writeRows()
	change := m.describeChange(m.effects, m.volumes.changed)
	m.volumes.changed = m.volumes.changed[:0]
	change.BucketSettings, m.buckets.changedSettings = m.buckets.changedSettings, nil
	return change
}

// DescribeState returns the change that leads from an empty store to the loaded state.
func (m *Machine) DescribeState() *Change {
	prepares := slices.Collect(maps.Values(m.transactions.inDoubt))
	change := m.describeChange(&Effects{Prepared: prepares, VolumesChanged: true}, m.volumes.all)
	change.BucketSettings = m.buckets.listSettings()
	return change
}

// SkipIDs leaves the next count IDs of buckets, uploads, parts and versions unused. Outside a command, it is only for a
// store that belongs to no group.
func (m *Machine) SkipIDs(count uint64) {
	m.state.LastId += count
	if m.state.ClusterVersion >= protocol.ClusterVersion1 {
		m.state.EmptyVersionCount += count
		m.state.LastVersionCounter += count
	}
}

func (m *Machine) allocateID() uint64 {
	m.state.LastId++
	return m.state.LastId
}
