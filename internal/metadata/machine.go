package metadata

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// limits affect the rows that commands write, so all coordinators must use the same. Only tests change them.
type limits struct {
	// outcomesPerGeneration is the number of request outcomes that share a filter and are removed together.
	outcomesPerGeneration uint32
	// rowsPerCommand is the number of rows that one command sweeps before it leaves the rest to Expire.
	rowsPerCommand int
}

var defaultLimits = limits{outcomesPerGeneration: 1 << 20, rowsPerCommand: 512}

// machine executes commands. It keeps the small tables that every put needs in memory, and writes their changed rows
// once per batch. It reads no clock and never lets map order affect a row or an outcome (R2).
type machine struct {
	limits   limits
	rowCache *rowCache

	state   *metadatapb.State
	buckets map[string]*bucket
	// volumes is indexed by volume ID minus 1.
	volumes []*volume
	inDoubt map[protocol.TransactionID]*protocol.Prepare
	// lockQueues holds the in-doubt client writes of each object row, in Prepare order (R4).
	lockQueues map[ObjectName][]*protocol.Prepare
	// generations is in ascending ID. The last one is open.
	generations []generation
	deltaLog    deltaLog

	// previous may not be committed yet, but all earlier batches are.
	previous *executedBatch

	// The current batch.
	batch          *batch
	effects        *Effects
	changedObjects map[ObjectName]changedRow
	changedBuckets map[string]*bucket
	changedVolumes []*volume
	counterBuffer  []byte

	// The current entry and command.
	logTime    int64
	unixMillis int64
	rowBudget  int
}

// executedBatch holds what one Apply changes. It shares nothing that the machine still modifies, so another goroutine
// can commit it while the machine executes the next batch.
type executedBatch struct {
	batch   *batch
	objects map[ObjectName]changedRow
	change  summaryChange
}

// loadMachine returns a machine that is usable only if r has no error afterwards.
func loadMachine(r *reader, cache *rowCache, limits limits) *machine {
	m := &machine{
		limits:         limits,
		rowCache:       cache,
		state:          r.getState(),
		buckets:        map[string]*bucket{},
		inDoubt:        map[protocol.TransactionID]*protocol.Prepare{},
		lockQueues:     map[ObjectName][]*protocol.Prepare{},
		changedBuckets: map[string]*bucket{},
		previous:       &executedBatch{},
	}
	m.loadBuckets(r)
	replayed := r.replayDeltaLog()
	m.loadVolumes(r, replayed.counters)
	for _, prepare := range replayed.listInDoubt() {
		m.addTransaction(prepare)
	}
	m.loadGenerations(r)
	return m
}

// getState returns the state row, or that of a new store.
func (r *reader) getState() *metadatapb.State {
	state := &metadatapb.State{OpenGeneration: &metadatapb.Generation{}}
	if !r.getRecord(newKey(tableState), state) {
		state.FormatVersion = formatVersion
	}
	if state.FormatVersion != formatVersion {
		r.recordError(fmt.Errorf("metadata has format version %d, but this program supports only version %d",
			state.FormatVersion, formatVersion))
	}
	return state
}

func toAppliedState(state *metadatapb.State) consensus.AppliedState {
	return consensus.AppliedState{Index: state.AppliedIndex, Term: state.AppliedTerm, Group: state.Group}
}

func (m *machine) beginBatch(db *pebble.DB, commandCount int) {
	putCount := commandCount / 2 // An estimate, since a put has two commands.
	m.batch, m.changedObjects = newBatch(db, m.previous.batch), make(map[ObjectName]changedRow, putCount)
	m.effects = &Effects{Prepared: make([]*protocol.Prepare, 0, putCount), Decided: make([]Decision, 0, putCount)}
	clear(m.changedBuckets)
	m.changedVolumes = m.changedVolumes[:0]
}

func (m *machine) beginEntry(entry consensus.Entry) {
	if entry.Term > protocol.MaxTerm {
		m.batch.recordError(fmt.Errorf("entry %d has term %d, above the limit of %d", entry.Index, entry.Term, protocol.MaxTerm))
		return
	}
	m.logTime, m.unixMillis = entry.LogTime, entry.UnixMillis
	m.state.Watermark = max(m.state.Watermark, protocol.NewTransactionID(entry.Term, 0))
	m.removeExpiredGenerations()
}

func (m *machine) endBatch(applied consensus.AppliedState) *executedBatch {
	m.state.AppliedIndex, m.state.AppliedTerm, m.state.Group = applied.Index, applied.Term, bytes.Clone(applied.Group)
	m.batch.setRecord(newKey(tableState), m.state)
	m.writeObjectCounts()
	m.writeDelta()
	m.writeObjects()
	m.previous = &executedBatch{batch: m.batch, objects: m.changedObjects, change: m.describeChange(m.effects, m.changedVolumes)}
	return m.previous
}

func (m *machine) allocateID() uint64 {
	m.state.LastId++
	return m.state.LastId
}
